# STATE-609: Webhooks used a connection per event, or stayed on a dead one (B10)

**Found by** an independent test of the admin API, and one of the clients and connectors.

**Symptoms.** A receiver that answered with a body fell 6 s behind in an auction. One silently lost HTTP/2 connection stopped all webhooks for 944 s.

**Causes.** The body was closed unread. A request's timeout ends only its stream of an HTTP/2 connection, which was never pinged.

**Fix.** The sender reads up to 64 KiB of a response, and pings a connection that has been silent for 2.5 s.

**Test.** `TestWebhookResponseWithABodyKeepsItsConnection`, which checks only the settings of the pings.
