# A cache that polls for a coalesced response. It has no backup, because the edges are shields.
duration: 80s
channels: {count: 1}
cluster: {controls: 1, origins: 3, relays: 1, edges: 2, edge_arguments: [--shield]}
probes: 2
history: {viewers: 30}
audiences:
  - {viewers: 1000, ramp: 10s}
cdns:
  - {name: a, tiers: [nginx]}
