# 3,000,000 viewers on small screens, of whom 150,000 join the least popular channel within 30 s.
# Each second, 1% of the browsing viewers swipe or are replaced. The peak lasts from 50 s. Run it with `vaselka bench machine`.
duration: 96s
channels: {count: 2000, popular_per_shard: 6}
verified_share: 0.02
probes: 2
history: {viewers: 150, probes: false}
audiences:
  - {name: browsing, viewers: 2850000, ramp: 45s, mean_stay: 300s, mean_swipe_interval: 150s, max_bitrate_kbps: 700}
  - {name: flash-crowd, viewers: 150000, channel: 2000, start: 20s, ramp: 30s, max_bitrate_kbps: 700}
faults:
  - {action: kill, targets: [zone], disk: empty, at: 60.1s, duration: 18s}
