# The only router is down for 15 s, while every viewer swipes twice a minute. No new viewer joins meanwhile.
seed: 4307
duration: 65s
protocol: http2-tls
channels: {count: 24, zipf_exponent: 0.78}
cluster: {controls: 3, origins: 3, relays: 3, edges: 3, routers: 1}
probes: 6
history: {viewers: 20}
audiences:
  - {name: feed, viewers: 7000, ramp: 14s, mean_swipe_interval: 30s}
faults:
  - {at: 25s, action: kill, targets: [router], duration: 15s}
