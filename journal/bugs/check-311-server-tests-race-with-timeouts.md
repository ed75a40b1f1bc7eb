# CHECK-311: The HTTP server's tests race with real timeouts

**Found by** a developer, with two faults: `SIGSTOP` for four fifths of the time on three busy cores, and a build whose event loop sleeps for 700 ms at random turns.

| Test | Failures before | Cause | Fix | Mutation that it still detects |
|---|---|---|---|---|
| `TestSlowResponseThatMakesProgressOutlastsTheWriteTimeout` | 5 of 8 cases in one run | A download of 3 s met the client's 10 s | Virtual time: `synctest` for net/http, and sweeps called by the test for the loop. The client's guard against hanging is 1 minute | Progress is ignored, in either server |
| `TestOverdueRequestsAreBoundedInSpiteOfProgress` | 42 of 80 | A connection ended without a write timeout. Its 1,000 pings a second equal the flood limit | Two pings, then sweeps with a given time. Exactly one connection must end | No bound |
| `TestStalledTLSHandshakeTimesOut`, `TestSilentAndSlowConnectionsTimeOut` | 1 and 0 of 12 | The 50 ms ended before the dial returned | The worker is blocked during the dial and the write | No read timeout |
| `TestConcurrentResponsesArriveIntact/standard` | 2 of 44 | net/http waits 2 s for the first SETTINGS frame, and 20 connections opened under load | One request opens the connection first. Bodies are hashed without a copy | Zeroed bodies |
| `TestAnswerThatAStalledLinkBlocksIsCountedSeparately`, `TestUnacknowledgedAnswerIsLateOnlyOnACongestedLink` | None seen | A stall of 600 ms before the write would count as a late answer | The request's time starts after the write | Either counter is not updated |
| `TestOverloadedWorkerPromotesPlaylistsAndKeepsReading` | None, but it took 7.7 of its 10 s | The client raced with the burst | The burst waits for the client. The sockets' guard is 1 minute | Reads or answers wait for the burst's end |

**Check.** The package passes 12 of 12 runs with the first fault. The second test passes 80 of 80 with the second fault.

**Cost.** None. The server did not change.
