# MEDIA-606: restreams drifted, stepped back, lacked audio or a key, or were live while nothing arrived

**Found by** independent tests of hosts, of reports, of specifications, of clients and of the recorded history.

| Find | Symptom | Cause | Fix | Test |
|---|---|---|---|---|
| C2 | The target's clock gained 1 to 8 s an hour. | The converter summed up listed durations, which pad a segment of 0.95 s to 1 s. | One offset holds for each continuous run of records. | `TestPaddingOfListedDurationsAddsNoTime` |
| C7 | The first gray picture was presented before the last B-frames. | Runs were joined by decode time alone. | A run starts after the last decode time and the last presentation time. Audio from before its first picture is dropped. | `TestKeyframeIsPresentedAfterAllEarlierPictures`, `TestAudioFromBeforeTheFirstPictureIsDropped` |
| S11, U7 | A show without audio had no track, which YouTube reports as a fault. Audio that came later replaced the transport stream's multiplexer, without a new table version. | The tracks followed the host's. | An output always has audio, and silence fills every hole, so its program never changes. | `TestStreamWithoutAudioGetsSilenceInItsLastFormat` |
| C5, U6 | An SRT target decoded none of 5.1(side). | ADTS has no room for a program config element. | The element precedes each frame, so a receiver can join anywhere. | `TestCustomLayoutPrecedesEachADTSFrameOnce` |
| C4, U4 | Interlaced and 4:2:2 streams had no gray picture, and custom layouts no silence. Targets got nothing, and gaps 404. | Only progressive 4:2:0 and standard layouts were built. | Gray pictures follow the SPS's chroma format and field coding, and silence the element's channels. | `TestPlaceholderDecodesWithRealEncoderSettings` |
| C3 | A stopped target was `live` for 57 s. | The socket's buffer took 1 MB. | `TCP_NOTSENT_LOWAT` is 8 KiB. The target was `slow` after 5 to 6 s, and disconnected after 15 to 16 s. | `TestSocketHoldsLittleThatTheTargetHasNotAccepted` |
| S9 | `live2?backup=1/KEY` published no key. | The URL was cut at `?` first. | A `/` in an application's query starts the stream's name. | `TestParseTarget` |
| H9 | A control node that returned from a partition moved the outputs of healthy relays. | Their timeouts had run during its own absence. | The timeouts restart while it hears no relay, or lacks etcd. | `TestOutputsMoveOnlyFromARelayThatDoesNotWork` |
| T6 | A relay without etcd sent beside its successor, and after a deletion, if the origins lacked etcd too. | Only the writer could show it that etcd had a quorum. | It follows the other relays' reports meanwhile, and yields to one that has its outputs at a later revision. | `TestRelayWithoutEtcdYieldsToItsSuccessorAlsoIfTheWriterLacksEtcd` |

**Rejected.** A small `SO_SNDBUF` would also limit the bytes in flight, and so the bitrate to a distant target. A new version of the program map would leave receivers that read only the first one without audio.

**Cost.** A custom layout adds about 9 bytes to each audio frame over SRT, and silence about 2 kbit/s. H.264 with separate color planes, which ffmpeg does not decode, still has no gray picture. Relays may read each other's reports.
A relay that has no successor, and lacks etcd together with the writer, cannot learn of a deletion, which answers 202.
