# STATE-111: a title line becomes part of the webhook secret

**Found in** the README's known issues. **Cause.** Only admin tokens were checked for line breaks.

**Fix.** Every secret's file is refused if it has several lines. **Cost.** A secret of several lines must be replaced before the upgrade.

**Test.** `TestCommentIsNoSecret` in `internal/node/config`.
