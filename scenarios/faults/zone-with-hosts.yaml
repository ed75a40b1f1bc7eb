# A zone fails together with the ingest node that holds its hosts. They must continue on an ingest node of another zone.
duration: 3m30s
channels: {count: 6, rtmp: 3, srt: 3, audio: true}
cluster: {origins: 6, relays: 3, edges: 3, routers: 3, ingests: 3}
history: {viewers: 20}
audiences:
  - {viewers: 50, ramp: 3s, mean_swipe_interval: 60s}
faults:
  - {action: partition, targets: [zone], direction: cluster, duration: 15s, repeat: 3}
  - {action: kill, targets: [zone], duration: 10s, repeat: 3}
