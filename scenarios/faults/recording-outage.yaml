# The archive's store is away for over ten minutes, during which a zone is lost for a minute and every node is redeployed.
duration: 12m
channels: {count: 3, ladder_kbps: [60, 140, 280, 560, 1000]}
cluster: {origins: 6, archivers: 2}
history: {viewers: 20}
audiences:
  - {viewers: 20, ramp: 3s, mean_swipe_interval: 30s}
faults:
  - {action: fail_archive, at: 20s, duration: 10m30s}
  - {action: kill, targets: [zone], at: 2m, duration: 1m, during: post_cues}
  - {action: drain, targets: [all], at: 6m}
