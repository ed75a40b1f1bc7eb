# 1,000,000 viewers from 30 s on. Each second, 1% of them swipe or are replaced by a new viewer.
duration: 75s
channels: {count: 2000}
traces:
  # An audience that is half 4G, 40% 5G and 10% 3G. Pass the directory of these sets with --traces.
  mix: {nyu-mets-4g: 25, ghent-4g: 20, mahimahi-3g-4g: 5, ucc-5g: 25, lumos-5g: 15, norway-3g: 10}
probes: 2
history: {viewers: 200, probes: false}
audiences:
  - {viewers: 1000000, ramp: 30s, mean_stay: 300s, mean_swipe_interval: 150s}
