# The Helm chart

## Problem

The manual described workloads for Kubernetes, and nothing had ever been installed from that description. No container engine is available for tests.

## Choices

None of these is a matter of speed, so the options were judged by what they do in a fault, and not measured.

| Subject | Chosen | Rejected, and why |
|---|---|---|
| Zones | One StatefulSet per role and zone | One per role with a topology spread: a pod cannot read its zone before Kubernetes 1.35, and `--zone` decides where copies go. |
| Edges and ingest nodes | StatefulSets on the host's network | DaemonSets, as the manual had said: `kubectl drain` skips their pods, so a machine's maintenance would end shows without a drain. |
| Upgrades | `OnDelete`, and a loop in the guide | `RollingUpdate`: each StatefulSet rolls by itself and ignores disruption budgets, so all three control nodes would restart at once. |
| Addresses | Pods' IP addresses; DNS names only for etcd | A DNS name for every node: a cached record points at the old pod, for its peers and for the node's own listeners. |
| The test | The real API server, StatefulSet, disruption and endpoint controllers, and scheduler, with a kubelet of 300 lines | Rendering the chart and running its arguments: that checks neither the zones, nor the budgets, nor the Services' selectors. |

## Results

`TestHelmChart` takes 88 s. It installs 21 pods, evicts an origin, sees the second eviction refused, replaces 18 pods during a show with a recording,
and then kills all of them. Every pod that is not on the host's network returns with a new address.

I expected etcd to refuse a Raft listener on the pod's address while its member has a DNS name, and the witnesses to be lost with the origins' old addresses. Neither happened.
The one failure was the test's: its binary needed a C library, which the base image lacks.

A third run, on busy cores, failed at its last step: an ingest node that was ready refused the new host as cut off from the cluster. It may have probed the origins' previous addresses. That is not traced.

## Not tested

The images, a real kubelet, a load balancer, DNS caches, storage drivers, and Landlock under a runtime's seccomp profile.

## The test

`TestHelmChart` installs the chart on Kubernetes 1.34's API server, controllers and scheduler. It runs each pod's command itself, as the pod's user, in a network namespace and a root directory of its own.
