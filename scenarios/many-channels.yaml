# 900 replicas compete for a capacity of 720, and all channels end their parts in the same instant. There is no fault.
duration: 75s
protocol: http2-tls
channels: {count: 300, synchronized: true}
cluster: {origins: 6, edges: 4}
audiences:
  - {viewers: 5000, ramp: 15s}
