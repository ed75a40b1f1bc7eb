# Each fault starts new timelines. Their loss must be marked, and both sequences must rise.
duration: 2m
channels: {count: 4, rtmp: 2}
cluster: {edges: 3}
history: {viewers: 20}
audiences:
  - {viewers: 50, ramp: 3s, mean_swipe_interval: 60s}
faults:
  - {action: stall_uplink, channel: 1, duration: 3s}
  - {action: kill, targets: [writer, store], channel: 1, duration: 12s}
  - {action: pause, targets: [writer, store], channel: 2, duration: 12s}
  - {action: kill, targets: [all], duration: 5s}
  # Both restores use the backup from before the first fault.
  - {action: restore, targets: [all]}
  - {action: kill, targets: [writer, store], channel: 3, duration: 1s, repeat: 2}
  - {action: restore, targets: [all]}
