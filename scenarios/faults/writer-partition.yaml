# A writer loses traffic in one or both directions, at every part index.
duration: 4m
channels: {count: 4}
cluster: {edges: 3}
history: {viewers: 40}
audiences:
  - {viewers: 200, ramp: 3s, mean_swipe_interval: 60s}
faults:
  - {action: partition, targets: [writer], duration: 2s, repeat: 20}
  - {action: partition, targets: [writer], direction: inbound, duration: 2s, repeat: 5}
  - {action: partition, targets: [writer], direction: outbound, duration: 2s, repeat: 5}
  - {action: partition, targets: [writer], direction: cluster, duration: 2s, repeat: 5}
