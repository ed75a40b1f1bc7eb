# A region is cut off from the others, while its hosts and viewers still reach it, and while an operator changes a channel.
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
  - {action: partition, targets: [region], direction: cluster, at: 20s, duration: 10s, repeat: 3}
  - {action: partition, targets: [region], direction: cluster, duration: 10s, during: sell_out}
  - {action: partition, targets: [region], duration: 10s, repeat: 2}
