# Edges behind long and lossy links.
duration: 1m30s
channels: {count: 2}
cluster:
  edges: 3
  links:
    - {between: [edge-1, others], round_trip: 80ms, loss_share: 0.005}
    - {between: [edge-2, others], round_trip: 250ms, loss_share: 0.005}
    - {between: [edge-3, others], round_trip: 350ms}
probes: 3
history: {viewers: 30}
audiences:
  - {viewers: 30, ramp: 3s}
faults:
  - {action: kill, targets: [store], duration: 3s, at: 1m}
