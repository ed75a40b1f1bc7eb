# etcd fails together with origins.
duration: 3m
channels: {count: 4}
cluster: {origins: 5, edges: 3}
history: {viewers: 20}
audiences:
  - {viewers: 50, ramp: 3s, mean_swipe_interval: 60s}
faults:
  - {action: pause, targets: [control, control, store], duration: 3s, repeat: 3}
  - {action: kill, targets: [control, control, store], duration: 3s, repeat: 3}
  - {action: partition, targets: [writer, store, control], duration: 8s, repeat: 5}
