# Playback quality on recorded mobile networks, on a cluster that is far from full.
duration: 120s
channels: {count: 20}
traces:
  # An audience that is half 4G, 40% 5G and 10% 3G. Pass the directory of these sets with --traces.
  mix: {nyu-mets-4g: 25, ghent-4g: 20, mahimahi-3g-4g: 5, ucc-5g: 25, lumos-5g: 15, norway-3g: 10}
audiences:
  - {viewers: 1000, ramp: 5s}
