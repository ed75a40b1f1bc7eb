# One edge with 200 Mbit/s, which carries 30 viewers at 1080p and 500 at 240p. Run it with --by-second.
duration: 65s
channels: {count: 2}
cluster: {controls: 1, origins: 3, relays: 1, edges: 1, edge_arguments: [--workers=1, --max-egress-mbps=200]}
traces: {steady: {min_mbps: 15, max_mbps: 40, min_rtt: 30ms, max_rtt: 70ms}}
probes: 0
history: {viewers: 10}
# The link limits nothing. It gives the first audience its own row in the report.
links: [{name: swiping, queue: 100ms, capacity: [{at: 0s, mbps: 100000}]}]
audiences:
  - {name: first, viewers: 25, ramp: 2s, mean_swipe_interval: 20s, link: swiping}
  - {name: fits, viewers: 425, start: 15s, ramp: 1s, end: 45s}
  - {name: excess, viewers: 600, start: 30s, ramp: 1s, end: 45s}
