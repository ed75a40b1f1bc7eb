# STATE-26: alerts about viewers only warn, and others fire without cause

Found by a comparison of the manual with the rules, and by an independent test of the operator's tools.

## How it showed

Low deal reach, stalls and late answers did not page. One late host raised the first. Upgraded origins raised `VaselkaAccessDenied` at earlier
control nodes. One control node that could not reach the origins paged, and commands stayed on it.

## Cause

The totals included every channel, so they could not page. The rules took the maximum over control nodes, and a command's probe tested only etcd.

## Fix

Two new ratios omit channels whose host has a problem, and page. Late answers page once they last 5 minutes, and one still warns. A control node's
denials do not count while origins and control nodes run several versions. Impaired channels and failed nodes take the median of the control nodes.
A control node that reaches no origin fails the probe of commands.

## Cost

A real denial at a control node raises no alert during an upgrade. With only two control nodes, one that is cut off still pages.

## Tests

`deploy/prometheus/alerts_test.yaml`; `TestViewersOfALateHostRaiseNoAlert` and `TestClientPrefersAControlNodeThatReachesAnOrigin` in `internal/control`.
