# 30 minutes of overlapping faults, drawn from the seed.
duration: 31m
channels: {count: 6}
cluster: {origins: 6, relays: 3, edges: 3, routers: 2}
history: {viewers: 40}
audiences:
  - {viewers: 500, ramp: 3s, mean_swipe_interval: 60s}
faults:
  - {action: random, duration: 30m}
