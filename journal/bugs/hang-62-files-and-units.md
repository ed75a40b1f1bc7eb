# HANG-62: a byte order mark in a certificate, and an OOM kill of ffmpeg, stop a node

Found by reading the code.

## How it showed

A PEM file with a byte order mark was refused as having no certificate. By systemd's documentation, one killed ffmpeg stops the whole unit.

## Cause

Go's PEM parser needs `-----BEGIN` at the start of a line. CRLF alone was never a problem. systemd's default is `OOMPolicy=stop`.

## Fix

PEM files are decoded like other text files. etcd takes only paths, so it gets a converted copy of such a file. The unit sets `OOMPolicy=continue`.

## Cost

A key with a byte order mark is copied into the control node's data directory.

## Tests

`TestCertificatesWithAByteOrderMarkAndCRLFWork` in `internal/cluster/metadata`. The unit was not run under systemd.
