# The uplink of an RTMP host on an origin is slower than its stream. Late video must be published, with true dates.
duration: 4m20s
channels: {count: 2, rtmp: 2, audio: true}
cluster: {edges: 2}
history: {viewers: 20}
audiences:
  - {viewers: 50, ramp: 3s, mean_swipe_interval: 60s}
faults:
  - {action: shape_uplink, steps: [{duration: 90s, capacity: 0.92, health: host}]}
  - {action: shape_uplink, steps: [{duration: 4s, capacity: 0}, {duration: 45s, capacity: 1.1}]}
  - {action: shape_uplink, steps: [{duration: 40s, capacity: 0.8, health: host}]}
  - {action: shape_uplink, steps: [{duration: 30s, delay: 2s, health: host}]}
