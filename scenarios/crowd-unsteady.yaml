# 500 viewers behind each of five shared links whose capacity changes sharply or fails, for `vaselka simulate`.
duration: 150s
channels: {count: 20}
traces:
  steady: {min_mbps: 6, max_mbps: 40, min_rtt: 30ms, max_rtt: 100ms}
links:
  - name: quartered
    queue: 100ms
    capacity: [{at: 0s, mbps: 1600}, {at: 45s, mbps: 400}, {at: 100s, mbps: 1600}]
  - name: near-lowest-rung
    queue: 200ms
    capacity: [{at: 0s, mbps: 750}, {at: 45s, mbps: 250}, {at: 100s, mbps: 1200}]
  - name: from-top-rung
    queue: 50ms
    capacity: [{at: 0s, mbps: 4000}, {at: 45s, mbps: 600}, {at: 100s, mbps: 4000}]
  - name: alternating
    queue: 150ms
    capacity:
      - {at: 0s, mbps: 1500}
      - {at: 25s, mbps: 600}
      - {at: 50s, mbps: 1500}
      - {at: 75s, mbps: 600}
      - {at: 100s, mbps: 1500}
      - {at: 125s, mbps: 600}
  - name: outages
    queue: 100ms
    capacity: [{at: 0s, mbps: 1000}, {at: 45s, mbps: 1}, {at: 48s, mbps: 1000}, {at: 95s, mbps: 1}, {at: 105s, mbps: 1000}]
audiences:
  - {link: quartered, viewers: 500, ramp: 5s}
  - {link: near-lowest-rung, viewers: 500, ramp: 5s}
  - {link: from-top-rung, viewers: 500, ramp: 5s}
  - {link: alternating, viewers: 500, ramp: 5s}
  - {link: outages, viewers: 500, ramp: 5s}
