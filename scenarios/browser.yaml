# The watch page in Chromium, one browser per viewer, on traces drawn from the mix. It needs about 24 cores. Pass the
# directory of the sets with --traces. Without `cached`, every viewer is on a first visit. To measure another player,
# replace `cached` by `page: ../web/examples/hlsjs.html`.
duration: 150s
protocol: http2-tls
shaper: packet
channels: {count: 4, zipf_exponent: 0}
cluster: {controls: 1, origins: 3, relays: 0}
audiences:
  - {viewers: 72, ramp: 30s, client: browser, cached: true}
