# The origins get half, and then a fifth, of the CPU time that their channels need. The most watched channels must keep playing
# through the first, and every channel must be back 10 s after each.
duration: 90s
channels: {count: 200, zipf_exponent: 0.9, ladder_kbps: [6, 14, 28, 56, 100]}
cluster: {controls: 3, origins: 3, relays: 2, edges: 2, routers: 1, origin_arguments: [--store-capacity=400]}
history: {viewers: 10}
audiences:
  - {viewers: 150, ramp: 5s, mean_swipe_interval: 150s}
faults:
  - {action: limit_cpu, targets: [origins], cpu_share: 0.5, at: 8s, duration: 20s}
  - {action: limit_cpu, targets: [origins], cpu_share: 0.2, at: 48s, duration: 15s}
