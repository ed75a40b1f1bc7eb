# PROMISE-80: A blocking request got no answer while HTTP/2 flow control had no window

**Found by** a review of the fix for MEDIA-12.

**Symptom.** With a window of 0, the edge sent not even the HEADERS frame. A client that opens a stream's window only after the head waited for ever.

**Cause.** That fix chose the playlist only when its body could follow, and put no limit on the wait.

**Fix.** The wait ends 400 ms after the request arrived. If the connection has no window, a blocking request gets a 503. If only the stream has none,
the playlist's head is sent, and the stream is reset unless the body can follow while it is fresh. Refusing at once would give a 503 to
players whose window opens a round trip later.

**Cost.** A client that opens a stream's window seconds late gets a reset, where it got a newer playlist.

**Tests.** `TestBoundedRequestIsRefusedWithoutAConnectionWindow` and `TestClientThatOpensAStreamWindowAfterTheHeadGetsItsResponse`.
