# One origin of six gets half, and then a fifth, of the CPU time that it needs, as on a host that is oversubscribed. Its channels must move to the others.
duration: 70s
channels: {count: 60, zipf_exponent: 0.9, ladder_kbps: [6, 14, 28, 56, 100]}
cluster: {controls: 3, origins: 6, relays: 2, edges: 2, routers: 1}
history: {viewers: 10}
audiences:
  - {viewers: 300, ramp: 5s, mean_swipe_interval: 150s}
faults:
  - {action: limit_cpu, targets: [writer], channel: 1, cpu_share: 0.5, at: 15s, duration: 15s}
  - {action: limit_cpu, targets: [writer], channel: 1, cpu_share: 0.2, at: 42s, duration: 15s}
