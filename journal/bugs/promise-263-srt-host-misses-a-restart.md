# PROMISE-263: An SRT host does not notice that its ingest node has restarted

**Found by** a run of `scenarios/faults/sold-out.yaml`.

**Symptom.** After all nodes were killed for 1 s, the SRT channel resumed 3.8 s after their return, instead of 3 s. `87da2dd` needed 3.4 s.

**Cause.** The new process ignored the packets of the old connection, so libsrt sent into it until its timeout of 5 s. An RTMP host gets a reset from the kernel.

**Failed attempt.** The listener answered the packets of an unknown connection with a shutdown. After an outage of 1 s, ffmpeg then exited in 1.2 s instead of 5.2, and the scenario
recovered in 2.8 s (one run). An independent test of that fix ended a running show by changing its host's source address for 0.3 s, which otherwise loses nothing. A balancer that sends
one packet to another node would do the same, and that node cannot know that the connection exists. Ending a show is worse than a late return, so the fix was undone.

**Fix.** The shutdown now needs all of these: the listener is under 10 s old, none of its connections has the socket ID, and the unknown one has delivered ten packets
over 0.5 s of its own clock. A change of address and a stray packet each fail a condition. What remains is a flow that a balancer moves to a new node for over 0.5 s, and then back.

**Rejected.** Storing the connections on disk needs a write for each host, and a disk that outlasts a container. The socket ID has no spare bits for the node's
identity, because the shutdown needs the caller's ID back from it.

**Tests.** `TestSRTHostNoticesARestartOfItsNode`, and two in `internal/ingest/srt/restart_test.go`.
