# A zone with a third of 500 small channels is lost while the processors have little time to spare. The recovery must not
# overload the other zones. The load generator shares those processors, so the run counts losses and is invalid as a timing.
# ci:cores 8
duration: 50s
protocol: http2-tls
channels: {count: 500, zipf_exponent: 0.5, ladder_kbps: [6, 14, 28, 56, 100]}
cluster:
  {controls: 3, origins: 6, relays: 3, edges: 6, routers: 3, edge_arguments: [--workers=1], origin_arguments: [--store-capacity=1200]}
probes: 6
history: {viewers: 10}
audiences:
  - {viewers: 200, ramp: 10s, mean_stay: 300s, mean_swipe_interval: 150s}
faults:
  - {action: kill, targets: [zone], disk: empty, at: 20s, duration: 15s}
