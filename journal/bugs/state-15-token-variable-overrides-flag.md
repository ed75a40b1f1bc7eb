# STATE-15: `VASELKA_ADMIN_TOKEN` overrides `--admin-token-file`

Found by an independent test of the operator's tools.

## How it showed

A command with an explicit token file sent the token of the variable, which may belong to another cluster.

## Cause

The token had precedence over the file, wherever each came from.

## Fix

A file on the command line keeps the variable from being applied, as for every other flag.

## Cost

None.

## Tests

`TestTokenFileOnTheCommandLineOverridesTheVariable` in `cmd/vaselka`.

## The same mistake elsewhere

`--data-dir` lost to `VASELKA_ADMIN_URL`, so a command changed another cluster. It now wins (`TestDataDirectoryOnTheCommandLineOverridesTheURLVariable`).
An admin token with several lines, which no header field can carry, is now refused (`TestTokenFileWithSeveralLinesIsRefused`).
