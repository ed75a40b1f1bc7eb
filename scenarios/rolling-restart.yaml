# Every node is drained and restarted in turn. Remove the faults to see what that costs the same viewers.
duration: 70s
channels: {count: 4}
traces:
  # An audience that is half 4G, 40% 5G and 10% 3G. Pass the directory of these sets with --traces.
  mix: {nyu-mets-4g: 25, ghent-4g: 20, mahimahi-3g-4g: 5, ucc-5g: 25, lumos-5g: 15, norway-3g: 10}
audiences:
  - {viewers: 1500, ramp: 3s, mean_stay: 300s, mean_swipe_interval: 150s}
faults:
  - {action: drain, targets: [all], at: 8s, duration: 3s}
