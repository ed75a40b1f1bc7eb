# PROMISE-602: Requests of new connections are stranded when the setup credit ends

**Found by** the project's own measurements, in [one-turn-per-connection.md](../one-turn-per-connection.md#the-late-answers).

**Symptom.** A zone's kill with 11,000 viewers on three workers gave 102 to 682 answers after more than 600 ms, in four of six runs.

**Cause.** While a worker has setup credit, a connection's first eight events share a queue with the sockets that it has not served yet. When the credit ended on a worker that was behind,
that queue got a weight of 1 and was never due, as [a crowd](hang-16-crowd-stalls-admitted-viewers.md) requires. Its oldest entry waited for up to 1.4 s.

**Fix.** Credited events of open connections have their own queue, which becomes due after 200 ms whether or not the worker is behind. It gets no entries without credit, so a crowd cannot keep it full.

**Still open.** Three of six runs had one late answer, from the queue of first events.

**Test.** `TestOpenConnectionsRequestIsDueAfterTheSetupCreditEnds`.
