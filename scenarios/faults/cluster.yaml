# etcd loses its quorum, a zone fails, and every node is redeployed.
duration: 4m
channels: {count: 4}
cluster: {origins: 6, relays: 3, edges: 3, routers: 2}
history: {viewers: 40}
audiences:
  - {viewers: 200, ramp: 3s, mean_swipe_interval: 60s}
faults:
  - {action: kill, targets: [control, control], duration: 60s}
  - {action: kill, targets: [control], duration: 3s, repeat: 2}
  - {action: pause, targets: [control], duration: 3s, repeat: 2}
  - {action: partition, targets: [control], duration: 3s, repeat: 2}
  - {action: partition, targets: [control], direction: inbound, duration: 3s}
  - {action: partition, targets: [control], direction: outbound, duration: 3s}
  - {action: power_loss, targets: [zone], duration: 10s}
  - {action: partition, targets: [zone], duration: 10s}
  - {action: drain, targets: [all], duration: 2s}
