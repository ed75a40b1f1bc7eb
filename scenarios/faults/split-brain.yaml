# An old writer keeps its own edge, viewers and encoder while the rest of the cluster replaces it.
duration: 4m10s
channels: {count: 4}
cluster: {origins: 5, edges: 3}
history: {viewers: 40}
audiences:
  - {viewers: 200, ramp: 3s, mean_swipe_interval: 60s}
faults:
  - {action: partition, targets: [writer, relay, edge], direction: cluster, duration: 4s, repeat: 5}
  # The old writer has a quorum of stores but not etcd, so only its lease stops it.
  - {action: partition, targets: [writer, store, relay, edge], direction: cluster, duration: 15s, repeat: 3}
  - {action: partition, targets: [writer, store, control, relay, edge], direction: cluster, duration: 15s, repeat: 2}
  # The old writer has etcd but no store.
  - {action: partition, targets: [writer, control, control, relay, edge], direction: cluster, duration: 15s}
  - {action: pause, targets: [writer, store, relay, edge], duration: 15s, repeat: 2}
