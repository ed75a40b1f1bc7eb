# 20,000 channels with a fiftieth of the bitrate, through the loss of a zone. The peak lasts from 50 s.
# Run it with `vaselka bench machine --viewer-cores 1 --calibration 0s`.
# 54 machines with 8 cores, whose hosts withheld a fifth of the CPU time, did not hold it; see journal/many-channels.md.
duration: 96s
protocol: http2-tls
channels: {count: 20000, ladder_kbps: [6, 14, 28, 56, 100]}
cluster: {edge_arguments: [--workers=1], origin_arguments: [--store-capacity=2400]}
probes: 2
history: {viewers: 150, probes: false}
audiences:
  - {name: browsing, viewers: 27000, ramp: 45s, mean_stay: 300s, mean_swipe_interval: 150s}
faults:
  - {action: kill, targets: [zone], disk: empty, at: 60.1s, duration: 18s}
