# Archivers, writers, zones and the whole cluster fail, and the recordings must have every listed part and every confirmed cue.
duration: 5m
channels: {count: 3, ladder_kbps: [60, 140, 280, 560, 1000]}
cluster: {origins: 6, archivers: 3, routers: 2}
history: {viewers: 20}
audiences:
  - {viewers: 20, ramp: 3s, mean_swipe_interval: 30s}
faults:
  - {action: kill, targets: [archiver], duration: 2s, during: post_cues, repeat: 2}
  - {action: kill, targets: [archiver, archiver, archiver], duration: 8s, during: post_cues}
  - {action: pause, targets: [archiver], duration: 20s}
  - {action: partition, targets: [archiver], duration: 10s}
  - {action: kill, targets: [writer], duration: 1s, during: sell_out}
  - {action: kill, targets: [writer, store], duration: 2s, during: post_cues, repeat: 3}
  - {action: restart_encoder}
  - {action: stall_uplink, duration: 4s}
  - {action: stop_rung, duration: 3s}
  - {action: recreate_channel, duration: 1s}
  - {action: kill, targets: [zone], disk: empty, duration: 20s}
  - {action: power_loss, targets: [zone], duration: 5s}
  - {action: power_loss, targets: [all], duration: 3s, repeat: 3}
  - {action: drain, targets: [all]}
