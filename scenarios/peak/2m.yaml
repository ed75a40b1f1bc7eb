# 2,000,000 viewers at any bitrate.
# Each second, 1% of the browsing viewers swipe or are replaced. The peak lasts from 50 s. Run it with `vaselka bench machine`.
duration: 96s
channels: {count: 2000, popular_per_shard: 2}
verified_share: 0.02
probes: 2
history: {viewers: 150, probes: false}
audiences:
  - {name: browsing, viewers: 2000000, ramp: 45s, mean_stay: 300s, mean_swipe_interval: 150s}
faults:
  - {action: kill, targets: [zone], disk: empty, at: 60.1s, duration: 18s}
