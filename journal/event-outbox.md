# One owner for a broadcast's phase and its events

## Problem

`partlog.State` had 40 fields. Five flags (`IsEnded`, `IsUnlisted`, `IsTimedOut`, `IsCanceled`, `AwaitsLadder`), the members and the
ladder together said how far a broadcast had come, and six functions set or cleared them. Control nodes derived webhooks from the
revisions of that key, with a second state machine that had to guess starts and ends. Each compaction of etcd's history was therefore a way to
lose events ([LOSS-60](bugs/loss-60-compaction-before-webhooks.md)). The fixes so far were a compactor of our own, a cursor, a search for the
first unrecorded event, and copies of whole states. A cluster whose first control node had no URL sent nothing at all.

## Design

The state is now `Membership`, `Numbering`, `Broadcast` and `Outbox`. A broadcast has one phase, and `applyChange` is the only function that changes it.
That function returns the events of the change. The proposal's transaction puts them under `webhook-events/<channel>/r<replaced revision>`. Only one
swap replaces a revision, so a lost reply, a repetition or a competing takeover cannot add an event twice. Control nodes deliver and delete, as before.

These options were compared on paper:

| Option | Result |
|---|---|
| Undelivered events stay in the state | Each write repeats them, and every takeover pays for a backlog. |
| Origins add events only while a key asks for them | The copies did this. Each transaction needs a further condition and a retry, and a later archive needs every event anyway. |
| **Origins always add them, and control nodes discard them if none has a URL** (chosen) | One more put per write that has events, and one range deletion a second in a cluster without webhooks |
| Move the earlier release's queue to a new table | Up to 200,000 transactions before the first delivery. Both forms share one table instead, ordered by the key's first letter. |

A takeover's two writes are unchanged unless it finds unrecorded events, and the state no longer carries its newest events. A record has all the changes of its 200 ms, so 20 updates
a second would be five keys a second. A second consumer needs a position of its own in each channel's keys; the deletion would then wait for both.

The migration makes the decoding of a state slower: 43 to 54 µs against 33 to 37 µs for a live state of 1.4 kB, in three runs each on a shared machine.
That is one more scan of the JSON. In `new-timeline.yaml`, the median takeover was within 10 ms in two runs, and within 20 ms in one of the previous release.

## The bound

Cues are refused from 10,000 batches per channel or 200,000 per cluster. Starts, ends and changes of a host's status cannot be refused, and the last kind is
the frequent one: a bad uplink makes an event every second or two.

| Option | Why not |
|---|---|
| Writers coalesce while etcd is 75% full | A healthy receiver would miss absences whenever something else had filled etcd. |
| Control nodes merge queued batches | It races with delivery, and merged batches grow towards etcd's limit on a request. |
| **A control node marks the channel's state as full** (chosen) | The writer already watches that key. It keeps `ReportedHost` beside the real status, and adds the difference when the mark is gone. No timer is needed. |

A full outbox still grows by two keys per broadcast. Refusing shows for the sake of their webhooks would be worse.

## Migration

`State.UnmarshalJSON` turns the flags of every earlier release into a phase. A predecessor is dropped unless `awaits_ladder` was set, which is all that field was for.
The previous release's recorder could stop behind the states, and origins may overwrite those before a control node runs. The first control node with a URL
therefore walks each key back to the old cursor, once. It cannot see the revisions of a key that had been deleted, and reports only the end of that broadcast.

The samples in `testdata/` are what four released binaries wrote. The webhook test replays the previous release's writes, stops its recorder at each of its
transactions, and requires the webhooks that the release itself produced, field for field.

## What went wrong

- The first extension of the simulation drew from the fault model's random source. That changed every seed's faults, and three tests whose set-up suits only
  their own seeds failed. Cues and full outboxes now have a source of their own.
- `RecentCueIDs` looked sufficient for recording the IDs of encoders' cues, but that also read the state's events. It now keeps every ID that its newest change added.

Two reads of a past revision remain, and neither concerns events: a repeated write looks for its first attempt, and a backup reads its tables at one revision.

## The phases

This is the state at `27bc0500`.

| Phase | From | Event |
|---|---|---|
| `starting` | An encoder is accepted | |
| `live` | etcd has the ladder of a record | `broadcast.started` |
| `ended` | The end is committed | `broadcast.ended` |
| `unlisted` | 17 s later | |
| `expired`, or `released` from any other phase | The writer stops | `broadcast.ended`, if the phase was `live` |

Records carry each event until etcd has it. The transaction that writes a change also adds its events to the outbox, as one key that stays until
they have been delivered. A takeover that has no event adds no key.

An ended broadcast is served for 17 s: its window of 16 s, and 1 s for edges to list its last segment. Its playlists then answer 404, and its parts
stay retrievable for 17 s more. If the next broadcast starts in the first 17 s, viewers get the ended playlist until the new one has a record. If it never gets one, the
key returns to the ended broadcast for another 17 s. The new broadcast sends no record to its stores before etcd has its ladder, so
a takeover can tell that it is empty even if two of those stores are lost.

## Retries, and a full outbox

This is the state at `27bc0500`.

- Unless the receiver answers with a 2xx status within 5 s, the event is sent again, after a delay of 0.5 s to 1 min. After 10 s, the
  other control nodes try too. Channels do not wait for each other, so the receiver may get a request for each at once.
- An event waits in the channel's log while etcd is down, and then in etcd's outbox until the receiver accepts it. It does so
  while any control node has a URL, even one that is down. If none has, events are discarded.
- A full outbox drops nothing. It refuses changes of cues, and a host's absences and delays are reported as their net change once the channel's backlog
  has been delivered. They are also coalesced for a channel with 16 undelivered changes while etcd is 75% full, and beyond 1,024 events in one outage of etcd.
