# Swipe to picture on the watch page, over 1 Mbit/s with a round trip of 150 ms. Most swipes lead to another edge.
seed: 7
duration: 240s
protocol: http2-tls
shaper: packet
channels: {count: 6, zipf_exponent: 0}
cluster: {controls: 1, origins: 2, relays: 0, edges: 3, routers: 1}
traces: {steady: {min_mbps: 1, max_mbps: 1, min_rtt: 150ms, max_rtt: 150ms}}
audiences:
  - {viewers: 2, client: browser, ramp: 6s, mean_swipe_interval: 6s}
