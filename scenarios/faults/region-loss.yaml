# Each region is killed and returns with intact, empty or old disks, and each is silent. Its hosts move, so later faults hit several.
duration: 2m15s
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
  - {action: kill, targets: [region], channel: 1, at: 20s, duration: 8s}
  - {action: kill, targets: [region], channel: 2, duration: 8s, disk: empty}
  - {action: kill, targets: [region], channel: 3, duration: 8s, disk: old}
  - {action: pause, targets: [region], duration: 8s, repeat: 3}
