# SRT hosts lose every packet for longer than their latency. Each loss must be marked, and video must resume on a keyframe.
duration: 2m20s
channels: {count: 2, srt: 2, audio: true}
cluster: {edges: 2, ingests: 2}
history: {viewers: 20}
audiences:
  - {viewers: 50, ramp: 3s, mean_swipe_interval: 60s}
faults:
  - {action: shape_uplink, steps: [{duration: 700ms, loss: 1}], repeat: 5}
  - {action: shape_uplink, steps: [{duration: 1200ms, loss: 1}], repeat: 5}
  - {action: shape_uplink, steps: [{duration: 1600ms, loss: 1}], repeat: 5}
  - {action: shape_uplink, steps: [{duration: 2s, loss: 1}], repeat: 5}
  - {action: shape_uplink, steps: [{duration: 2500ms, loss: 1}], repeat: 5}
