# PROMISE-263: An SRT host does not notice that its ingest node has restarted

**Found by** a run of `scenarios/faults/sold-out.yaml`.

**Symptom.** After all nodes were killed for 1 s, the SRT channel resumed 3.8 s after their return, instead of 3 s. `87da2dd` needed 3.4 s.

**Cause.** The new process ignored the packets of the old connection, so libsrt sent into it until its timeout of 5 s. An RTMP host gets a reset from the kernel.

**Fix.** The listener answers data or a keepalive of an unknown connection with a shutdown. That needs the caller's socket ID, which the packet lacks. The local ID already followed from it, and now
does so reversibly for libsrt's 30 bits. An answer is never larger than its packet, and there are at most 1,000 a second.

| The node is down for | 0.3 s | 1 s | 2.2 s |
|---|--:|--:|--:|
| ffmpeg exits after, before the fix | 5.1 s | 5.2 s | 5.1 s |
| With the fix | 0.4 s | 1.2 s | 2.3 s |

The scenario then recovered in 2.8 s, in one run on three cores of a busy machine.

**Cost.** A balancer that sends one packet of a connection to another node now ends that connection, as with TCP. A caller with a larger socket ID still waits for its own timeout.

**Test.** `TestCallerOfAnUnknownConnectionGetsAShutdown`.
