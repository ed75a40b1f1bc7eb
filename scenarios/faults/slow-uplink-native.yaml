# The uplink of a native host, which has a clock, is slower than its stream.
duration: 3m
channels: {count: 2, audio: true}
history: {viewers: 20}
audiences:
  - {viewers: 50, ramp: 3s, mean_swipe_interval: 60s}
faults:
  - {action: shape_uplink, steps: [{duration: 60s, capacity: 0.92, health: host}]}
  - {action: shape_uplink, steps: [{duration: 4s, capacity: 0}, {duration: 45s, capacity: 1.1}]}
  - {action: shape_uplink, steps: [{duration: 40s, capacity: 0.8}]}
