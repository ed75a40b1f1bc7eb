# The viewers' side of a region's loss, on steady links so that every missed deal has a fault as its cause. It also runs with `bench machine`.
duration: 100s
protocol: http2-tls
channels: {count: 3, zipf_exponent: 0, ladder_kbps: [150, 350, 700, 1400, 2500]}
traces:
  steady: {min_mbps: 20, max_mbps: 40, min_rtt: 30ms, max_rtt: 60ms}
cluster:
  regions: 3
  origins: 3
  relays: 2
  edges: 2
  links:
    - {between: [region-1, region-2], round_trip: 80ms}
    - {between: [region-2, region-3], round_trip: 170ms}
    - {between: [region-1, region-3], round_trip: 250ms}
probes: 6
history: {viewers: 12}
audiences:
  - {viewers: 60, ramp: 3s}
faults:
  - {action: kill, targets: [region], channel: 3, at: 20s, duration: 15s}
  - {action: pause, targets: [region], channel: 1, at: 60s, duration: 15s}
