# CHECK-4: exemptions and blind spots of the checks

Found by the project's own journal and notes. None of them showed a wrong result of the product. Each is settled as follows.

| Exemption | Settlement |
|---|---|
| Late answers of a stopped edge, or in TCP's backoff after a partition, are not judged. | It stays: a process that does not run cannot answer, which the README lists under PROMISE-1. The viewer's remedy is the move to its backup edge within 1.5 s, and missing that now [fails the run](check-3-loosened-checks.md). |
| The time in which the client did not run is subtracted. | It stays: that time says nothing about the server. Reports count such answers as undecided. |
| Store files are scanned every 40 ms. | It stays. Pausing two stores stretches an early listing to seconds, and the injected bug "advertise after one copy" shows that the checker then sees it. |
| The test disks have no volatile cache. | The injected bug "skip the sync" and `TestWriteToARecycledFileFlushesTheDisk` cover the sync. |
| The test of SRT null packets could not fail. | It bounds the live heap's growth to half of the padding, with bystanders. |
| WebKit's OpenGL sink is switched off. | It stays: the sink belongs to the test's WebKitGTK under Xvfb, and not to Safari. |
| Tests skip without root, VAES or a recent kernel. | They stay: the code under test cannot run there. `.ci/run` runs as root. |

Not run: the current player through the kernel's TCP in a valid benchmark, WHIP with outages in both directions, and a million ended
broadcasts beside bystanders.

## Cost

None.
