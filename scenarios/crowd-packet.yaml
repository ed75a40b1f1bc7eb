# 2,000 viewers behind one shared link, through the kernel's real TCP. Give it as many idle cores and --workers
# as you have: twelve shared cores were too few. `vaselka simulate` runs the same file on the model.
duration: 100s
shaper: packet
channels: {count: 12, zipf_exponent: 0}
probes: 12
cluster: {controls: 1, origins: 3, relays: 0}
traces:
  steady: {min_mbps: 6, max_mbps: 40, min_rtt: 30ms, max_rtt: 100ms}
links:
  - {name: venue, queue: 100ms, capacity: [{at: 0s, mbps: 2000}, {at: 55s, mbps: 1200}]}
audiences:
  - {link: venue, viewers: 2000, ramp: 10s}
