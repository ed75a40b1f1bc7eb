# 5,000 viewers behind each of seven shared links, for `vaselka simulate`. Each link takes one core for a few minutes.
# A viewer's fair share steps from 2.2 to 1.2 to 3.4 Mbit/s.
duration: 135s
channels: {count: 100}
traces:
  steady: {min_mbps: 6, max_mbps: 40, min_rtt: 30ms, max_rtt: 100ms}
links:
  - name: one-channel-deep
    queue: 400ms
    capacity: &steps [{at: 0s, mbps: 11000}, {at: 45s, mbps: 6000}, {at: 90s, mbps: 17000}]
  - {name: one-channel-shallow, queue: 40ms, capacity: *steps}
  - {name: many-channels-deep, queue: 400ms, capacity: *steps}
  - {name: many-channels-shallow, queue: 40ms, capacity: *steps}
  - {name: half-hlsjs, queue: 100ms, capacity: *steps}
  - name: cross-traffic
    queue: 100ms
    capacity:
      - {at: 0s, mbps: 13000}
      - {at: 45s, mbps: 13000, cross_traffic_mbps: 5000}
      - {at: 90s, mbps: 13000, cross_flows: 250}
  - {name: wave-of-joins, queue: 100ms, capacity: [{at: 0s, mbps: 9000}]}
audiences:
  - {link: one-channel-deep, viewers: 5000, ramp: 5s, channel: 1}
  - {link: one-channel-shallow, viewers: 5000, ramp: 5s, channel: 1}
  - {link: many-channels-deep, viewers: 5000, ramp: 5s}
  - {link: many-channels-shallow, viewers: 5000, ramp: 5s}
  - {link: half-hlsjs, viewers: 5000, ramp: 5s, abr: {vaselka: 1, hlsjs: 1}}
  - {link: cross-traffic, viewers: 5000, ramp: 5s}
  - {link: wave-of-joins, viewers: 2500, ramp: 5s}
  - {link: wave-of-joins, viewers: 2500, start: 60s, ramp: 5s}
