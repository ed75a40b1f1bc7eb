# A relay fails or falls behind, and a router fails.
duration: 4m20s
channels: {count: 4}
cluster: {edges: 3, routers: 2}
history: {viewers: 40}
audiences:
  - {viewers: 200, ramp: 3s, mean_swipe_interval: 60s}
faults:
  - {action: kill, targets: [relay], duration: 3s, repeat: 5}
  - {action: pause, targets: [relay], duration: 3s, repeat: 5}
  - {action: partition, targets: [relay], duration: 3s, repeat: 5}
  - {action: partition, targets: [relay], direction: inbound, duration: 3s, repeat: 5}
  - {action: partition, targets: [relay], direction: outbound, duration: 3s, repeat: 5}
  - {action: backlog, targets: [relay], duration: 6s, repeat: 3}
  - {action: kill, targets: [router], duration: 3s}
  - {action: pause, targets: [router], duration: 3s}
  - {action: partition, targets: [router], duration: 3s}
  - {action: partition, targets: [router], direction: inbound, duration: 3s}
  - {action: partition, targets: [router], direction: outbound, duration: 3s}
