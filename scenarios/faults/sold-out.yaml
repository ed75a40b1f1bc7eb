# A deal sells out while its writer is about to be replaced, or its timeline to be lost. It must never run again.
duration: 3m50s
channels: {count: 4, rtmp: 1, srt: 1}
cluster: {origins: 5, edges: 2, ingests: 2}
history: {viewers: 20}
audiences:
  - {viewers: 50, ramp: 3s, mean_swipe_interval: 60s}
faults:
  - {action: partition, targets: [writer, store, control], direction: cluster, during: sell_out, duration: 10s, repeat: 4}
  - {action: partition, targets: [writer], peers: [control], during: sell_out, duration: 6s}
  - {action: kill, targets: [writer, store, store], disk: empty, during: sell_out, duration: 6s}
  - {action: kill, targets: [control, control], during: sell_out, duration: 4s}
  - {action: kill, targets: [all], duration: 1s}
