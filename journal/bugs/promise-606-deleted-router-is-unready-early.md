# PROMISE-606: A deleted router is unready before its load balancer has noticed

**Found by** an independent comparison of the recipes with their vendors' specifications.

**Symptom.** The chart's readiness probe failed 2 to 4 s into the drain delay of 10 s. With `externalTrafficPolicy: Local`, kube-proxy forwards to a terminating pod only while that probe passes.

**Cause.** SIGTERM fails `/healthz` at once, which other load balancers need.

**Fix.** A `preStop` sleep delays the router's SIGTERM by 10 s. Kubernetes tells the load balancer at the deletion.

**Rejected.** A higher `failureThreshold` keeps a router ready past the end of a drain that the admin API has started. `/livez` as the probe sends viewers to one that is starting or drained.

**Cost.** A router's replacement takes 10 s longer. The sleep action needs Kubernetes 1.30, so the chart omits it before that.

**Test.** `TestHelmChart` checks that the API server keeps the hook. No real kubelet or load balancer ran.

The Cloudflare recipe now says that port 8443 is not cached. It was not run against the vendor.
