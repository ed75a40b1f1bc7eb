# Every node loses nine tenths of its CPU time. Recovery must not add to the overload.
duration: 70s
channels: {count: 40, rtmp: 2, synchronized: true}
history: {viewers: 20}
audiences:
  - {viewers: 200, ramp: 3s}
faults:
  - {action: throttle, targets: [all], at: 15s, duration: 20s}
