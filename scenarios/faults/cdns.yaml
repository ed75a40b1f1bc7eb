# Two CDNs of two tiers, of which each fails once, while the cluster behind them fails too.
duration: 1m30s
channels: {count: 2}
cdns:
  - {name: a, tiers: [varnish, cloudfront], outages: [{at: 55s, duration: 10s}]}
  - {name: b, tiers: [fastly, varnish], outages: [{at: 72s, duration: 10s, delay: 600ms}]}
probes: 3
history: {viewers: 30}
audiences:
  - {viewers: 30, ramp: 3s, mean_swipe_interval: 30s}
faults:
  - {action: kill, targets: [writer], duration: 3s, at: 8s}
  - {action: stall_uplink, duration: 3s}
  - {action: kill, targets: [edge], duration: 3s}
  - {action: recreate_channel}
