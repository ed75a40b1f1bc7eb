# One origin is paused and resumes with its old state, at every part index.
duration: 3m40s
channels: {count: 4}
cluster: {edges: 3}
history: {viewers: 40}
audiences:
  - {viewers: 200, ramp: 3s, mean_swipe_interval: 60s}
faults:
  - {action: pause, targets: [writer], duration: 2s, repeat: 20}
  # About as long as the encoder waits, so that the old writer resumes during the takeover.
  - {action: pause, targets: [writer], duration: 320ms, repeat: 5}
  - {action: pause, targets: [writer], duration: 12s}
  - {action: pause, targets: [store], duration: 2s, repeat: 5}
