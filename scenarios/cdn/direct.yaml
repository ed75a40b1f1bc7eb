# The viewers of the other scenarios in this directory, on the edges themselves.
duration: 80s
channels: {count: 1}
cluster: {controls: 1, origins: 3, relays: 1, edges: 2}
probes: 2
history: {viewers: 30}
audiences:
  - {viewers: 1000, ramp: 10s}
