# A first run that needs no data: synthetic traces, and small enough for a laptop.
duration: 30s
channels: {count: 3}
probes: 3
audiences:
  - {viewers: 100, ramp: 5s}
