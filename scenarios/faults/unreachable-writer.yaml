# A writer commits, but viewers cannot be served from it. It must be replaced, and acknowledged cues listed.
duration: 2m20s
channels: {count: 4, rtmp: 2}
cluster: {edges: 3}
history: {viewers: 20}
audiences:
  - {viewers: 50, ramp: 3s, mean_swipe_interval: 60s}
faults:
  - {action: partition, targets: [writer], peers: [relay, edge], during: post_cues, channel: 1, duration: 25s}
  - {action: partition, targets: [writer], peers: [relay, edge], direction: outbound, during: post_cues, channel: 3, duration: 8s}
  - {action: delay, targets: [ingest], delay: 450ms, direction: outbound, during: post_cues, channel: 4, duration: 20s}
  - {action: delay, targets: [writer], delay: 450ms, direction: outbound, during: post_cues, channel: 2, duration: 12s}
  - {action: delay, targets: [writer], peers: [relay, edge], delay: 450ms, during: post_cues, channel: 1, duration: 12s}
