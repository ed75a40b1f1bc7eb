# One hour of short broadcasts beside two permanent channels, for 2 cores. The report shows each role's memory, files
# and disk in every 10 minutes. Every viewer is recorded, so that the checker can give the cause of each 404.
duration: 1h
seed: 7730021
channels: {count: 2}
probes: 4
history: {viewers: 80}
audiences:
  - {viewers: 80, ramp: 3s, mean_stay: 60s, mean_swipe_interval: 20s}
faults:
  - {action: churn, duration: 59m30s}
