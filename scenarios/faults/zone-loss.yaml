# A zone with one or two of five etcd members is lost, and returns with empty disks while viewers join.
duration: 4m
seed: 8802113
channels: {count: 6}
cluster: {controls: 5, origins: 6, relays: 3, edges: 3, routers: 3}
history: {viewers: 60}
audiences:
  - {viewers: 200, ramp: 3s, mean_stay: 30s, mean_swipe_interval: 20s}
faults:
  - {action: kill, targets: [zone], disk: empty, duration: 25s, repeat: 3}
  - {action: kill, targets: [zone], disk: empty, duration: 200ms, repeat: 4}
  - {action: pause, targets: [zone], duration: 15s}
  - {action: partition, targets: [zone], direction: cluster, duration: 15s}
  - {action: partition, targets: [zone], direction: inbound, duration: 8s}
  - {action: power_loss, targets: [zone], duration: 2s, repeat: 2}
