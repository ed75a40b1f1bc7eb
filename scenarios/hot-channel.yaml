# 150,000 connections on one channel, in shards on separate machines.
duration: 120s
protocol: http2-tls
traces:
  # An audience that is half 4G, 40% 5G and 10% 3G. Pass the directory of these sets with --traces.
  mix: {nyu-mets-4g: 25, ghent-4g: 20, mahimahi-3g-4g: 5, ucc-5g: 25, lumos-5g: 15, norway-3g: 10}
probes: 10
history: {viewers: 200}
audiences:
  - {viewers: 150000, ramp: 30s}
