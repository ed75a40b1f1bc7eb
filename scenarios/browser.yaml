# The watch page in Chromium, one browser per viewer, on traces drawn from the mix. A browser needs half a core. Pass the
# directory of the sets with --traces. Every viewer is on a first visit, unless the audience has `cached: true`. To measure
# another player, add `page: ../web/examples/hlsjs-segments.html` to it, and run `npm ci` in that directory.
seed: 1
duration: 90s
protocol: http2-tls
shaper: packet
channels: {count: 2, zipf_exponent: 0}
cluster: {controls: 1, origins: 3, relays: 0}
audiences:
  - {viewers: 13, ramp: 10s, client: browser}
