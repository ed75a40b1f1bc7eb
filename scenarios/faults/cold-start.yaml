# Every cache is lost, so that viewers are served from what the disks hold.
duration: 4m10s
protocol: http2-tls
channels: {count: 4}
cluster: {edges: 2, relays: 1}
history: {viewers: 40}
audiences:
  - {viewers: 200, ramp: 3s, mean_swipe_interval: 60s}
faults:
  - {action: kill, targets: [writer, relay, edge, edge], disk: empty, repeat: 2}
  - {action: kill, targets: [writer, relay, edge, edge], disk: old, repeat: 2}
  - {action: kill, targets: [writer, relay, edge, edge], disk: corrupt, repeat: 2}
  - {action: kill, targets: [all], disk: corrupt, repeat: 2}
  - {action: kill, targets: [all], disk: old, repeat: 2}
  - {action: kill, targets: [all], disk: empty}
  - {action: kill, targets: [writer, store, store], duration: 5s, repeat: 2}
  - {action: kill, targets: [writer, control, control], duration: 8s, repeat: 2}
  # Longer than the window.
  - {action: pause, targets: [all], duration: 20s}
  - {action: pause, targets: [relay, edge], duration: 20s}
  # Longer than the idle timeout, so the broadcast ends and starts again.
  - {action: stall_uplink, duration: 35s}
