# A key is revoked while a node cannot reach etcd. Encoders try it at that node until long after it has returned.
duration: 5m
channels: {count: 4, rtmp: 1, srt: 1}
cluster: {edges: 2, ingests: 2}
history: {viewers: 20}
audiences:
  - {viewers: 50, ramp: 3s, mean_swipe_interval: 60s}
faults:
  - {action: partition, targets: [writer], peers: [control], during: revoke_key, channel: 1, duration: 20s}
  - {action: partition, targets: [store], peers: [control], during: revoke_key, channel: 2, duration: 30s}
  - {action: partition, targets: [ingest, writer], peers: [control], during: revoke_key, channel: 3, duration: 20s}
  - {action: partition, targets: [ingest, writer], peers: [control], during: revoke_key, channel: 4, duration: 20s}
  - {action: pause, targets: [store], during: revoke_key, channel: 1, duration: 12s}
  - {action: pause, targets: [ingest], during: revoke_key, channel: 4, duration: 6s}
