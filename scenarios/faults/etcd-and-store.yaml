# etcd fails together with a store. There is one channel, so that the store is not another channel's writer.
duration: 2m
channels: {count: 1}
cluster: {origins: 5, edges: 3}
history: {viewers: 20}
audiences:
  - {viewers: 50, ramp: 3s}
faults:
  - {action: pause, targets: [control, control, store], duration: 3s, repeat: 3}
  - {action: kill, targets: [control, control, store], duration: 3s, repeat: 3}
  - {action: partition, targets: [control, control, control, store], duration: 3s, repeat: 3}
