# One host with x264 over RTMP, and two first visits to the watch page, each behind a trace.
# Deal reach counts from a clock in the picture. A seed gives the same links in all files of this directory. It needs 8 cores.
duration: 90s
protocol: http2-tls
shaper: packet
channels: {count: 1, rtmp: 1, camera: {kbps: 1200}, uplink: {min_mbps: 1.5, max_mbps: 4}}
cluster: {origins: 3, relays: 0, ingests: 1}
audiences:
  - {client: browser, viewers: 2, ramp: 2s}
