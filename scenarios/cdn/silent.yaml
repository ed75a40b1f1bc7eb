# One of two CDNs, each of two tiers, stops answering.
duration: 80s
channels: {count: 1}
cluster: {controls: 1, origins: 3, relays: 1, edges: 2}
probes: 2
history: {viewers: 30}
audiences:
  - {viewers: 1000, ramp: 10s}
cdns:
  - {name: a, tiers: [varnish, varnish], outages: [{at: 45s, duration: 35s}]}
  - {name: b, tiers: [varnish, varnish]}
