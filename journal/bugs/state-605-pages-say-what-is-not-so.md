# STATE-605: Pages say what is not so

**Found by** using the pages as a shopper, a seller and an operator would. The smaller faults are those of PROMISE-607.

## A false LIVE

**Symptom.** With all edges and the router dead, the host page showed a plain LIVE.

**Cause.** It warned only if a router said that no edge can deliver. No answer, or one without that field, looked like a good one.

**Fix.** After 8 s without the field, the page says "Unconfirmed" and warns. The badge is red only while nothing is in doubt. The 8 s cover a move to another ingest node, whose audience token a router must learn first.

**Cost.** A host whose router is down gets the warning although its viewers may be playing. **Test.** `TestHostPageGuessesNoState/router`.

## Another show's seek bar

**Symptom.** After a replay that outlasted its show, the next show had the old markers, and a tap played the wrong moment.

**Cause.** The bar forgot its recording only when it saw the state "ended", which a viewer in a replay, a pause or an outage misses. A seek also named no broadcast.

**Fix.** The bar drops an ended recording when the player is live, asks again after each of those states, and seeks in the broadcast that it shows. **Test.** `TestSeekBarBelongsToThePlayingShow`.

## The others

| Symptom | Fix | Test |
|---|---|---|
| Two deals read the same. | Titles have two lines, and a tap shows the rest. | `TestWatchPageStates/similar_titles` |
| A rewound shopper missed the end and the next show. | A replay of an ended show asks for the newest broadcast every 10 s. | `TestRewoundViewerLearnsOfTheNextShow` |
| A deleted replay gave no message. | A refused seek or refresh has a notice. | `TestPageReportsADeletedReplay` |
| A lifted suspension showed for up to 30 s. | The longest delay between attempts is 6 s, which costs routers five times the requests of refused viewers. | None |
| The host page blamed the seller's connection for the cluster's faults. | It does so only if the router is unreachable too. | `TestHostPageGuessesNoState/origins` |
| A drained region was "Up". | The page reads `/v1/regions`. | `TestClusterPageShowsADrainedRegion` |
| A cluster without an archiver was green. | The page warns if the cluster has an archive. | `TestClusterPageShowsThatNoArchiverIsUp` |
| A moderator's link offered no replay. | The page offers it for a token with that scope. | `TestModeratorsLinkOffersTheReplayOfASuspendedChannel` |
| Stepping back stuck at an absence. | A step starts from the last seek's date. | `TestSteppingBackCrossesAnAbsence` |
| A renewed token was lost after a swipe. | The feed keeps it. | `feed.test.ts` |
| "Go live" failed after the loss of the router's region in the preview. | The publisher fetches its nodes when it is created. | None |
