# Every node is restarted with SIGTERM, with and without a rest, while channels and viewers come and go.
duration: 4m
seed: 4417729
protocol: http2-tls
channels: {count: 4}
cluster: {origins: 4, relays: 2, edges: 3, routers: 2}
history: {viewers: 60}
audiences:
  - {viewers: 200, ramp: 3s, mean_stay: 30s, mean_swipe_interval: 20s}
faults:
  - {action: churn, duration: 3m30s}
  - {action: drain, targets: [all], duration: 2s, repeat: 2}
  - {action: drain, targets: [all], repeat: 3}
  - {action: drain, targets: [writer, store, store], repeat: 3}
