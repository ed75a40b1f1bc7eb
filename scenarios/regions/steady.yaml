# A host and viewers in each of three regions, without a fault. The same viewers without `links` are the baseline of each pair.
duration: 90s
channels: {count: 3, zipf_exponent: 0}
cluster:
  regions: 3
  origins: 3
  relays: 2
  edges: 2
  links:
    - {between: [region-1, region-2], round_trip: 80ms}
    - {between: [region-2, region-3], round_trip: 170ms}
    - {between: [region-1, region-3], round_trip: 250ms}
probes: 9
history: {viewers: 18}
audiences:
  - {viewers: 360, ramp: 10s}
