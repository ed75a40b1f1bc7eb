# STATE-211: With full disks, a channel's health blamed the host

**Found by** an independent test of the core.

**Symptom.** In 47 of 90 reads, the health was `host`, "the encoder is not connected", although the origins refused that encoder.

**Cause.** A regression of the fix for LOSS-11: gaps are now committed on time, and only late commits were attributed to a disk.

**Fix.** While fewer than two of a channel's stores have a working disk, the disk also explains an apparent fault of the host.

For about 2 s after the disks had space again, the outage still counted as an interval between the host's frames. The time before a writer's first frame no longer does.

**Cost.** None.

**Tests.** `TestHealthNamesTheDisksThatRefuseAnEncoder` and `TestTimeBeforeAWritersFirstFrameIsNoFrameInterval`.
