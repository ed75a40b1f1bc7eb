# LOSS-613: Healthy relays exchanged their outputs

**Found by** an independent test of random faults, once, 8 s after all origins had returned on saturated cores.

**Symptom.** With both relays cut off from the origins for 9 s, each got the other's outputs, and all six targets reconnected.

**Cause.** An output moved once its relay had been stale for 5 s while the writer committed, whether or not the successor could do better. One late report also cut those 5 s to the 2 s of a silent relay, because both had one deadline.

**Fix.** A successor must not be stale itself. It is judged by its window of that channel, or else by its other channels of that writer, or else by all of its channels. The 5 s count only while there is a successor,
since relays recover one by one. Silence has its own deadline.

In the same run no target reconnected. With one relay cut off, its four outputs still moved.

**Cost.** While a relay is stale, the control node decodes all channels of the other relays' reports, five times a second. That was not measured.

**What remains.** A relay without any channel shows nothing, and gets the outputs. If it is cut off too, the move gains nothing.

**Tests.** `TestOutputsStayWhileEveryRelayIsStale`, `TestOutputsLeaveAStaleRelayForAnIdleOne` and `TestLateReportDoesNotShortenTheStallTimeout`.
