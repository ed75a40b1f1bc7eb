# Each link between two regions fails, in both directions and in one. One of them leads to the leader of etcd.
duration: 2m30s
channels: {count: 3, ladder_kbps: [30, 70, 140, 280, 500]}
cluster:
  regions: 3
  origins: 4
  relays: 1
  edges: 2
  links:
    - {between: [region-1, region-2], round_trip: 80ms}
    - {between: [region-2, region-3], round_trip: 170ms}
    - {between: [region-1, region-3], round_trip: 250ms}
history: {viewers: 15}
audiences:
  - {viewers: 45, ramp: 3s}
faults:
  - {action: partition, targets: [region], channel: 1, peers: [region-2], at: 20s, duration: 12s}
  - {action: partition, targets: [region], channel: 2, peers: [region-3], duration: 12s}
  - {action: partition, targets: [region], channel: 3, peers: [region-1], duration: 12s}
  - {action: partition, targets: [region], channel: 1, peers: [region-2], direction: inbound, duration: 12s}
  - {action: partition, targets: [region], channel: 2, peers: [region-3], direction: outbound, duration: 12s}
  - {action: partition, targets: [region], channel: 3, peers: [region-1], direction: inbound, duration: 12s}
