# Zones fail in quick succession, while stores are still moving back to the zone that returned. No frame may be lost.
duration: 4m
seed: 3918406
channels: {count: 8}
cluster: {controls: 3, origins: 6, relays: 3, edges: 3, routers: 3}
history: {viewers: 20}
audiences:
  - {viewers: 50, ramp: 3s, mean_swipe_interval: 60s}
faults:
  - {action: kill, targets: [zone], disk: empty, duration: 8s, repeat: 12}
