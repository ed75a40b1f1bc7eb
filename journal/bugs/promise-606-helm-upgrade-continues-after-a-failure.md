# PROMISE-606: The guide's Helm upgrade went on after a pod had failed

**Found by** an independent test of the operator's tools.

**Symptom.** With a mistyped image tag, the loop deleted all 21 pods, and 3 were ready afterwards.

**Cause.** Nothing stopped the loop. Its test ran it with `bash -e`, which an operator's shell lacks.

**Fix.** The loop runs in a subshell with `set -e`. `|| break 2` would also stop it, but with the exit status 0.

**Test.** `TestUpgradeStopsAtFirstUnreadyPod`, without `-e`.
