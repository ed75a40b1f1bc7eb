# A writer fails together with the leader of etcd, as in the loss of the zone that has both.
duration: 100s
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
  - {action: kill, targets: [writer, leader], at: 10s, duration: 2s, repeat: 3}
  - {action: pause, targets: [writer, leader], duration: 3s, repeat: 4}
