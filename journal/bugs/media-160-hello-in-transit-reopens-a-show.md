# MEDIA-160: A hello that is in transit during an end reopens the show

**Found by** reading the fix of [MEDIA-2](media-2-connection-at-paused-node.md).

**Symptom.** A proxy held an ingest session's hello while the show was ended, and for 100 ms more. The origin then started a new broadcast for that host, which had connected before the end.

**Cause.** The hello has the connection's age at its sending, and the origin took it for the age at its arrival. Forwarding and authentication were omitted too.

**Fix.** Each node adds the time since it accepted the socket. That precedes the sending, because the hello is built after the TLS handshake.

**Cost.** The age is too high by about one round trip. A host who connects that soon after an end, and whose node gets no answer from etcd, is refused once.

**Test.** `TestHelloThatIsInTransitDuringAnEndStartsNoBroadcast`.
