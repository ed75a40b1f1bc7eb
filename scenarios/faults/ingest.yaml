# ffmpeg hosts behind ingest nodes lose no frame when their writer fails or the other nodes are redeployed.
duration: 2m30s
channels: {count: 4, rtmp: 4}
cluster: {edges: 3, routers: 2, ingests: 2}
history: {viewers: 20}
audiences:
  - {viewers: 50, ramp: 3s, mean_swipe_interval: 60s}
faults:
  - {action: kill, targets: [writer], duration: 1s, repeat: 3}
  - {action: pause, targets: [writer], duration: 2s, repeat: 3}
  - {action: partition, targets: [writer], duration: 2s, repeat: 3}
  - {action: delay, targets: [writer], delay: 450ms, direction: outbound, duration: 5s}
  - {action: delay, targets: [writer], delay: 200ms, direction: outbound, duration: 5s}
  - {action: drain, targets: [writer], repeat: 2}
  - {action: drain, targets: [all]}
  - {action: kill, targets: [ingest], duration: 1s, repeat: 2}
