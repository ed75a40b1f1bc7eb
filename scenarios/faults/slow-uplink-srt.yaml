# The uplink of an SRT host is congested, delayed and lossy.
duration: 4m
channels: {count: 2, srt: 2, audio: true}
cluster: {edges: 2, ingests: 2}
history: {viewers: 20}
audiences:
  - {viewers: 50, ramp: 3s, mean_swipe_interval: 60s}
faults:
  - {action: shape_uplink, steps: [{duration: 30s, delay: 50ms, loss: 0.05}]}
  - {action: shape_uplink, steps: [{duration: 40s, capacity: 0.92, health: host}]}
  - {action: shape_uplink, steps: [{duration: 4s, capacity: 0}, {duration: 30s, capacity: 1.1}]}
  - {action: shape_uplink, steps: [{duration: 30s, capacity: 0.8, health: host}]}
  - {action: shape_uplink, steps: [{duration: 30s, delay: 2s, health: host}]}
  - {action: stall_uplink, duration: 3s, repeat: 2}
