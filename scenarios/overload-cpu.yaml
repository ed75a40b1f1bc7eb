# One edge worker gets more viewers than fit at 1080p, and then twice as many as fit at 240p. It needs about 12 cores.
duration: 65s
protocol: http2-tls
channels: {count: 2}
cluster: {controls: 1, origins: 3, relays: 1, edges: 1, edge_arguments: [--workers=1]}
traces: {steady: {min_mbps: 15, max_mbps: 40, min_rtt: 30ms, max_rtt: 70ms}}
probes: 0
history: {viewers: 10}
audiences:
  - {name: first, viewers: 800, ramp: 2s, mean_swipe_interval: 20s}
  - {name: fits, viewers: 2400, start: 15s, ramp: 1s, end: 45s}
  - {name: excess, viewers: 5800, start: 30s, ramp: 1s, end: 45s}
