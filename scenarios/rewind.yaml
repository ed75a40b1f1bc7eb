# 40% of a channel's viewers rewind in the same instant. Compare the deal reach of --window 45s-75s with a run without `rewind`.
duration: 75s
protocol: http2-tls
cluster: {controls: 1, origins: 3, relays: 0, edges: 2, routers: 1, archivers: 2}
history: {viewers: 50}
audiences:
  - {name: live, viewers: 3600, ramp: 20s}
  - {name: rewinding, viewers: 2400, ramp: 20s, end: 45s, rewind: true}
