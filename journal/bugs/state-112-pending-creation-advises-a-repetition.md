# STATE-112: a pending `channel create` advises a repetition, which gets "already exists"

**Found in** the README's known issues. **Cause.** All pending results shared one message.

**Fix.** The command names `channel set NAME --public=false`, which makes the same check. **Cost.** None.

**Test.** `TestPendingCreationNamesTheCommandThatConfirmsIt` in `cmd/vaselka`.
