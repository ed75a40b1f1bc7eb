# 5,000 channels with a fiftieth of the bitrate, and 54 nodes, through the loss of a zone. Run it with `vaselka bench` on one machine.
# 32 cores are too few; see journal/many-channels.md.
duration: 50s
protocol: http2-tls
channels: {count: 5000, ladder_kbps: [6, 14, 28, 56, 100]}
cluster:
  {controls: 3, origins: 18, relays: 6, edges: 21, routers: 6, edge_arguments: [--workers=1], origin_arguments: [--store-capacity=2000]}
probes: 6
history: {viewers: 20}
audiences:
  - {name: browsing, viewers: 2000, ramp: 10s, mean_stay: 300s, mean_swipe_interval: 150s}
faults:
  - {action: kill, targets: [zone], disk: empty, at: 20s, duration: 15s}
