# A writer that cannot reach the control nodes has its key revoked or its channel deleted.
duration: 1m40s
channels: {count: 4, rtmp: 2}
cluster: {edges: 3}
history: {viewers: 20}
audiences:
  - {viewers: 50, ramp: 3s, mean_swipe_interval: 60s}
faults:
  - {action: rotate_key, channel: 3, duration: 4s}
  - {action: partition, targets: [writer], peers: [control], during: rotate_key, channel: 1, duration: 12s}
  - {action: partition, targets: [writer], peers: [control], during: rotate_key, channel: 3, duration: 12s}
  - {action: partition, targets: [writer], peers: [control], during: recreate_channel, channel: 2, duration: 12s}
  - {action: partition, targets: [writer], peers: [control], during: recreate_channel, channel: 4, duration: 12s}
