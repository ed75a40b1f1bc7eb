# An ingest node is cut off from the cluster. It must release its hosts, and must not reopen a show that ended meanwhile.
duration: 4m10s
channels: {count: 2, rtmp: 1, srt: 1, audio: true}
cluster: {edges: 2, ingests: 2}
history: {viewers: 20}
audiences:
  - {viewers: 50, ramp: 3s, mean_swipe_interval: 60s}
faults:
  - {action: partition, targets: [ingest], direction: cluster, duration: 20s, repeat: 2}
  - {action: partition, targets: [ingest], direction: cluster, during: end_broadcast, duration: 4s, repeat: 2}
  - {action: partition, targets: [ingest], during: end_broadcast, duration: 8s, repeat: 2}
  - {action: pause, targets: [ingest], during: end_broadcast, duration: 8s, repeat: 2}
  - {action: kill, targets: [writer, store, store], duration: 1s, repeat: 2}
