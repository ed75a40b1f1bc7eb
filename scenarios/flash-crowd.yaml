# 500,000 viewers, of whom 150,000 arrive on the least popular channel within 30 s. The peak lasts from 50 s.
duration: 105s
channels: {count: 2000}
traces:
  # An audience that is half 4G, 40% 5G and 10% 3G. Pass the directory of these sets with --traces.
  mix: {nyu-mets-4g: 25, ghent-4g: 20, mahimahi-3g-4g: 5, ucc-5g: 25, lumos-5g: 15, norway-3g: 10}
probes: 4
history: {viewers: 200, probes: false}
audiences:
  - {name: browsing, viewers: 350000, ramp: 20s, mean_stay: 300s, mean_swipe_interval: 150s}
  - {name: flash-crowd, viewers: 150000, channel: 2000, start: 20s, ramp: 30s}
