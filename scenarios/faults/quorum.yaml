# Channels lose their quorum of stores.
duration: 4m
channels: {count: 4}
cluster: {edges: 3}
history: {viewers: 40}
audiences:
  - {viewers: 200, ramp: 3s, mean_swipe_interval: 60s}
faults:
  - {action: kill, targets: [writer, successor], duration: 1s, repeat: 10}
  - {action: kill, targets: [store, store], duration: 3s, repeat: 2}
  - {action: kill, targets: [writer, store], disk: empty, duration: 3s, repeat: 2}
  # The two stay down for longer than fencing takes.
  - {action: kill, targets: [writer, store], duration: 20s}
  - {action: pause, targets: [store, store], duration: 3s, repeat: 2}
  - {action: partition, targets: [writer, store], duration: 8s}
  - {action: power_loss, targets: [all], duration: 1s, repeat: 3}
