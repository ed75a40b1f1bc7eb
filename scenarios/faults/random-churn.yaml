# Overlapping random faults beside channel churn, with more origins than watch any one channel.
duration: 7m
seed: 2290871
protocol: http2-tls
channels: {count: 4}
cluster: {origins: 10, relays: 2, edges: 3, routers: 2}
history: {viewers: 60}
audiences:
  - {viewers: 120, ramp: 3s, mean_stay: 40s, mean_swipe_interval: 20s}
faults:
  - {action: churn, duration: 6m}
  - {action: random, duration: 6m}
