# browser.yaml with the default transcoded ladder, from x264 at 720p over RTMP, which has no clock. Deal reach counts from a clock in
# the picture. A browser needs half a core, and the host with its transcoder three.
seed: 1
duration: 90s
protocol: http2-tls
shaper: packet
channels: {count: 1, rtmp: 1, camera: {kbps: 3500}}
cluster: {controls: 1, origins: 3, relays: 0, ingests: 1}
audiences:
  - {viewers: 12, ramp: 10s, client: browser}
