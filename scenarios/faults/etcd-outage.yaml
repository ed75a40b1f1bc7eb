# etcd has no quorum while viewers join, a crowd arrives, and channels try to start and end.
# Some origins neither store nor locate a given channel, and so do not know its writer.
duration: 4m15s
seed: 6150347
protocol: http1
channels: {count: 4}
cluster: {origins: 10, relays: 2, edges: 3, routers: 2}
history: {viewers: 120}
audiences:
  - {viewers: 100, ramp: 3s, mean_stay: 10s, mean_swipe_interval: 10s}
  - {name: crowd, viewers: 150, channel: 4, start: 30s, ramp: 20s, end: 2m}
faults:
  - {action: churn, duration: 3m30s}
  - {action: kill, targets: [control, control], duration: 50s}
  - {action: pause, targets: [control, control], duration: 30s}
  - {action: partition, targets: [control, control, control], duration: 30s}
  - {action: kill, targets: [control, control, edge, relay], duration: 20s}
  - {action: pause, targets: [control, control, relay, relay], duration: 10s}
  - {action: power_loss, targets: [control, control, control], duration: 3s, repeat: 2}
  - {action: kill, targets: [control], disk: empty, repeat: 3}
