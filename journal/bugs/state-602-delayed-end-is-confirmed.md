# STATE-602: a timely sold-out gets 204, and the lot expires

**Found by** an independent test of [the fix for delayed bids](state-602-delayed-and-repeated-bids.md).

**Symptom.** A `DELETE` reached a control node 1 s before the lot's end, while that node was paused for 8 s. It got 204, but the webhook said `expired`.

**Cause.** Only an update was refused if it followed the cue's last event although it may have arrived in time. An end was taken for a late one, which succeeds without an effect.

**Fix.** Both share that check, and get 503. A repetition arrives after the planned end, and gets 204 as any late end does.

**Test.** `TestTimelyEndThatFollowsTheExpiryIsRefused`.
