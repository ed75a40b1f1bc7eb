# Each of the 310 reference traces once, from its start to its end, through the kernel's real TCP. This is the ground
# truth for `vaselka simulate --traces`. Pass the directory of the sets with --traces.
duration: 301s
shaper: packet
channels: {count: 1}
traces: {whole: true}
audiences:
  - {viewers: 310, ramp: 1s}
