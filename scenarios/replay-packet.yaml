# Each of the 310 reference traces once, from its start to its end, through the kernel's real TCP. This is the ground
# truth for `vaselka simulate --traces`. Pass the directory of the sets with --traces.
duration: 301s
shaper: packet
# On one channel, all parts would cross the shaper in the same instant, which it cannot forward in time.
channels: {count: 8, zipf_exponent: 0}
probes: 8
cluster: {controls: 1, origins: 3, relays: 0}
traces: {whole: true}
audiences:
  - {viewers: 310, ramp: 1s}
