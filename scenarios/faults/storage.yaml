# A store is cut off, or its disk fails.
duration: 4m10s
channels: {count: 4}
cluster: {edges: 3}
history: {viewers: 40}
audiences:
  - {viewers: 200, ramp: 3s, mean_swipe_interval: 60s}
faults:
  - {action: partition, targets: [store], direction: both, duration: 2s, repeat: 5}
  - {action: partition, targets: [store], direction: inbound, duration: 2s, repeat: 5}
  - {action: partition, targets: [store], direction: outbound, duration: 2s, repeat: 5}
  - {action: kill, targets: [writer], disk: empty, duration: 1s, repeat: 2}
  - {action: kill, targets: [store], disk: empty, duration: 1s, repeat: 2}
  - {action: kill, targets: [writer], disk: old, duration: 1s, repeat: 2}
  - {action: kill, targets: [store], disk: old, duration: 1s, repeat: 2}
  - {action: kill, targets: [writer], disk: corrupt, duration: 1s, repeat: 2}
  - {action: kill, targets: [store], disk: corrupt, duration: 1s, repeat: 2}
  - {action: full_disk, targets: [writer], duration: 8s}
  - {action: full_disk, targets: [store], duration: 8s}
  - {action: slow_disk, targets: [writer], duration: 8s}
  - {action: slow_disk, targets: [store], duration: 8s}
