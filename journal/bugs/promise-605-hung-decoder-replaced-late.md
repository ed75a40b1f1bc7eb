# PROMISE-605: a hung decoder was replaced after 5 s (C9)

**Found by** an independent test of hosts.

**Symptom.** With B-frames, a stopped decoder was replaced after 4.8 to 5.2 s, where 2 s are promised.

**Cause.** The socket of the stopped process took the rest of a group just after the wait had begun. That counted as progress, and started a whole second timeout.

**Fix.** The timeout counts from the time of that progress. The 0.5 s that tell a hang from rejected input stay.

**Test.** `TestTimeoutCountsFromTheLastProgress`.
