# Hosts misbehave while the cluster is healthy.
duration: 3m50s
channels: {count: 4}
cluster: {edges: 3}
history: {viewers: 40}
audiences:
  - {viewers: 200, ramp: 3s, mean_swipe_interval: 60s}
faults:
  - {action: stall_uplink, duration: 1s, repeat: 2}
  - {action: stall_uplink, duration: 2s, repeat: 2}
  - {action: stall_uplink, duration: 5s, repeat: 2}
  - {action: stall_uplink, duration: 10s, repeat: 2}
  - {action: reset_connection, repeat: 5}
  - {action: restart_encoder, duration: 2s, repeat: 2}
  - {action: restart_encoder, repeat: 2}
  - {action: second_encoder, duration: 5s, repeat: 2}
  - {action: stop_rung, duration: 3s, repeat: 3}
  - {action: omit_keyframe, repeat: 2}
  - {action: recreate_channel, duration: 2s}
  - {action: recreate_channel}
  # These sessions last until the end.
  - {action: restart_encoder, channel: 1, clock_offset: -7s, drift_ppm: 5000}
  - {action: restart_encoder, channel: 2, frame_rate: 29.97, clock_offset: 5s, drift_ppm: -5000}
  - {action: restart_encoder, channel: 3, frame_rate: 15}
  - {action: restart_encoder, channel: 4, frame_rate: 60}
  - {action: kill, targets: [writer], duration: 1s, repeat: 4}
