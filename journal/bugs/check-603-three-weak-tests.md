# CHECK-603: Three tests passed wrong results

**Found by** an independent review of the tests. No strict form has found a bug in the product.

| Test | Weakness | Now | Mutation |
|---|---|---|---|
| `TestIdleEdgeServesTheFinalPlaylistOfADeletedChannel` and its two neighbors | They polled, so a first 404 passed. | Only a 503 is repeated. The idle edge is asked at once in one case, and after the other edge in a second, in which its first answer must be final. | An edge that answers 404 while it reads the end passed all three, and now fails all six cases. |
| `requirePrimaryStaysOnAir` | It was said to read only the last window, but the fixture keeps every record. It did not require that they cover the show. | They run from frame 0 to the present. | A fixture that stops after 100 records passed, and now fails. |
| The checker's `trimCaptionBackground` | Any cue in the last WebVTT segment excused any number of final gaps. | The rung ends with that segment, and the cue has started in the gaps and is long enough to reach it. | Without these bounds, three cases of `TestOnlyFinalGapsBelowACaptionAreNotAudited` fail. |

The gaps before that cue's start are still dropped, because a replay needs them to reach it. A listed part that one of them replaces is reported as missing.
