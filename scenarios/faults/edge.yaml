# An edge fails under its viewers.
duration: 4m
channels: {count: 4}
cluster: {edges: 3}
history: {viewers: 40}
audiences:
  - {viewers: 200, ramp: 3s, mean_swipe_interval: 60s}
faults:
  - {action: kill, targets: [edge], duration: 3s, repeat: 5}
  - {action: pause, targets: [edge], duration: 3s, repeat: 5}
  - {action: partition, targets: [edge], duration: 3s, repeat: 5}
  - {action: partition, targets: [edge], direction: inbound, duration: 3s, repeat: 5}
  - {action: partition, targets: [edge], direction: outbound, duration: 3s, repeat: 5}
  # Viewers can still reach it, and it must not present old playlists as fresh.
  - {action: partition, targets: [edge], direction: cluster, duration: 3s, repeat: 5}
