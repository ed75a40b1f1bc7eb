# For 18 machines whose viewers and hosts cross the network. Run it with `vaselka bench machine --cross-network`.
duration: 60s
protocol: http2-tls
channels: {count: 36}
cluster: {ingests: 1}
probes: 1
history: {viewers: 18, probes: false}
audiences:
  - {name: browsing, viewers: 2700, ramp: 8s, mean_stay: 300s, mean_swipe_interval: 150s}
