# HANG-40: Edges closed idle connections after 5 s or a minute, where the release kept them for 5 minutes

**Found by** an independent review of the changes since the release.

**Symptom.** A player that follows the released documents opens a connection to its backup edge with `authorize`. On HTTP/2 it was closed after 5 s.

**Cause.** A fix for browsers, which recover slowly from an outage on an old connection, had shortened the timeout for every client.

**Fix.** The timeout is 5 minutes again, unless a request on the connection has `short-idle=1`, as those of the browser player do. Removing the 5 s
altogether would bring back stalls of up to 20 s in Firefox (`journal/player-outages.md`).

**Failed attempt.** The first fix kept the 5 s for every browser that had been served, which it recognized by its `User-Agent`. That still broke the
promise for other people's pages.

**Cost.** A page with another player has to ask for the short timeout.

**Tests.** `TestShortIdleTimeoutAppliesOnlyOnRequest` and `TestIdleTimeoutIsShortOnlyOnRequest`.
