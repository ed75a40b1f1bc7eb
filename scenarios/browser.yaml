# The watch page in Chromium, one browser per viewer, on traces drawn from the mix. A browser needs half a core. Pass the
# directory of the sets with --traces. Without `cached`, every viewer is on a first visit. To measure another player,
# replace `cached` by `page: ../web/examples/hlsjs.html`.
seed: 1
duration: 90s
protocol: http2-tls
shaper: packet
channels: {count: 2, zipf_exponent: 0}
cluster: {controls: 1, origins: 3, relays: 0}
audiences:
  - {viewers: 13, ramp: 10s, client: browser, cached: true}
