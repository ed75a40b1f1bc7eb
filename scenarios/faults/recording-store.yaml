# The archive's store hangs, fails after accepting writes, and is away while the archivers restart and the cluster loses power.
duration: 5m
channels: {count: 3, ladder_kbps: [60, 140, 280, 560, 1000]}
cluster: {archivers: 2}
history: {viewers: 20}
audiences:
  - {viewers: 20, ramp: 3s, mean_swipe_interval: 30s}
faults:
  - {action: hang_archive, duration: 40s}
  - {action: post_cues, duration: 5s}
  - {action: lose_archive_responses, at: 55s, duration: 40s}
  - {action: kill, targets: [archiver], duration: 5s, during: post_cues, repeat: 3}
  - {action: fail_archive, at: 100s, duration: 3m}
  - {action: kill, targets: [archiver], duration: 45s, during: post_cues}
  - {action: drain, targets: [archiver, archiver]}
  - {action: power_loss, targets: [all], duration: 3s}
  - {action: kill, targets: [writer], duration: 1s, during: sell_out}
