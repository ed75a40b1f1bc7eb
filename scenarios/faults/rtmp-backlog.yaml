# RTMP hosts deliver a backlog of old video. Dates must stay true, and listed names must last for the window.
duration: 1m50s
channels: {count: 4, rtmp: 2}
cluster: {edges: 3}
history: {viewers: 20}
audiences:
  - {viewers: 50, ramp: 3s, mean_swipe_interval: 60s}
faults:
  - {action: pause, targets: [ingest], channel: 3, duration: 36s}
  - {action: stall_uplink, channel: 4, duration: 9s}
  - {action: stall_uplink, channel: 3, duration: 1s}
  - {action: reset_connection, channel: 4}
  - {action: kill, targets: [ingest], channel: 3, duration: 1s}
