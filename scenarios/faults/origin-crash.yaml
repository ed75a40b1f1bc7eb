# One origin dies and restarts, at every part index.
duration: 3m10s
channels: {count: 4}
cluster: {edges: 3}
history: {viewers: 40}
audiences:
  - {viewers: 200, ramp: 3s, mean_swipe_interval: 60s}
faults:
  - {action: kill, targets: [writer], duration: 1s, repeat: 20}
  - {action: power_loss, targets: [writer], duration: 1s, repeat: 5}
  - {action: kill, targets: [store], duration: 1s, repeat: 5}
