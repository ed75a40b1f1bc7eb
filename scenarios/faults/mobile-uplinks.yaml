# RTMP and SRT hosts replay traces while their writers fail. Give --traces for recorded ones.
duration: 3m
channels: {count: 8, rtmp: 4, srt: 4, audio: true, uplink: {min_mbps: 1.5, max_mbps: 4}}
cluster: {edges: 2, ingests: 2}
history: {viewers: 20}
audiences:
  - {viewers: 50, ramp: 3s, mean_swipe_interval: 60s}
faults:
  - {action: kill, targets: [writer], at: 30s, duration: 1s, repeat: 8}
  - {action: pause, targets: [writer], duration: 2s, repeat: 8}
  - {action: post_cues, duration: 2s, repeat: 4}
