# Changes that must not be undone

## Problem

Three confirmed changes came back on `bfba07e`, each after a fault had healed. A revoked key started a new broadcast at an origin
that had been cut off from etcd. A deal that was sold out on the minority side of a partition ran again on the new timeline. An
ingest node that returned after its show had ended replaced `EXT-X-ENDLIST` with an empty timeline.

They have two causes: a node acted on a cache without knowing its age, or the API confirmed something that only two stores knew.
Listing every change against both causes found six more cases.

| Change | Undone by | Rule now |
|---|---|---|
| Key revoked, channel deleted | A stale origin starts a broadcast, or takes one over | Each write of a log state compares the channel's revision. |
| | A new writer does not know whose key the absent host had, and lists gaps for minutes | The summary names the key. |
| Cue started, updated or ended | A new timeline | Success waits for the summary in etcd. |
| Cue ID used | A new timeline | The summary has the newest 32 IDs. |
| Broadcast ended | A session that missed the end | A session that has had an acknowledgement starts no broadcast. |
| | The loss of two stores before etcd had the end | Success waits for etcd. |
| | The loss of two stores within 16 s after it | etcd holds the end's header, so the generation closes without reports. |
| Admin token revoked; channel made private | A control node or an edge that is cut off | Success waits until each node's status report shows the revision. |
| Node removed | A stale control node removes one that runs | The directory is confirmed first. |

## Stream keys

| Option | Verdict |
|---|---|
| Read etcd for each connection | On paper: an encoder could not reconnect during an outage of etcd. It also leaves a race, because a revocation between the read and the start finds no writer to tell. |
| Accept from the cache only while it is under 3 s old | On paper: the same outage, and revocations would have to wait 3 s. |
| Confirm a revocation with every origin | On paper: one origin that is down would keep every revocation pending. |
| **Compare the channel's revision in the transaction that makes a node the writer** | It costs no request. A writer's cache is then known to be current from its start, so the goroutine and the reads with which each broadcast checked its cache are gone. |

Comparing only the cached revision was the first idea, and is not enough. A request can be authenticated from the stale cache, wait
for etcd, and succeed after the cache has caught up. The key is then refused, but the ended timeline has been replaced. The request
therefore carries the revision that authorized it.

## Cues

A barrier on the writer would show only that it was the writer a moment ago; its two stores can still be lost. Recovering cues from
the surviving store does not help in a partition, which that store is on the other side of. Refusing cues without etcd would stop
deals during an outage. So they take effect as before, and the answer is 202 until etcd has them. The control node repeats the
command meanwhile, so on the majority side it reaches the new timeline and ends in a true success.

An independent check then ended a cue during an outage of etcd that lasted 20 s. The ended revision left the records after 16 s, and the writer
looked only for cues that the summary lacked, so etcd kept the deal as running and the next timeline listed it again. Records now keep an ended
revision while etcd has it as running. Keeping every revision that etcd lacks would fill the playlist's budget for cues in a long outage, and
refuse new deals. A write that timed out can still land after the revision has left, so the writer also removes a running cue that no record has.

Repeating an end needs care: OBS reconnects within seconds, and the repetition must not end its next broadcast.

A cue's default start travels as the age of the request, not as a date, so the control node's clock does not matter. Updates and
ends still apply from the first unseen frame. Dating an update by its request would fix the old revision's end in the future of a late
host, and HLS forbids changing it when the deal sells out earlier.

## Sessions

The refusal of a returning session is final, so it must not rest on a stale state either: it waits for a confirmation from etcd that
starts after the request. Three versions were wrong.

- *Every accepted session continues a broadcast.* After an erase and restore, etcd knows no broadcast, and encoders must go on. A state
  with generation 1 proves that none has been deleted since, so that case needs no new field.
- *Only an acknowledged one does.* If the acknowledgement and the confirmation of its own end are both lost, the session opened a
  new broadcast. An existing test found that.
- *All ends are alike.* `cold-start.yaml` stalls a host beyond the idle timeout. Nobody asked for that end, so it has its own reason,
  on which an encoder that is still capturing starts a new session. An ingest node does not, because its frames may be old.

## Checks

The seeded simulation changes keys at random, and its encoder continues its session until it is refused. Removing any of three rules
fails it within 100 seeds. `stale-keys.yaml`, `sold-out.yaml` and `ingest-return.yaml` fail on `bfba07e`, and show no violation now.

One gap remains. A broadcast whose encoder leaves before its first record is released after 1.5 s, and takes with it what was left
of the previous broadcast's 16 s window.

## An end that the writer cannot commit

With the writer, a store and a control node cut off in a cluster with arbiters, ending a cue got 503 after 6.0 s, where `87da2dd` gave 202 after 1.5 to 2.5 s. A stalled writer had stopped listing gaps, so that a running host
is not reported away, and no record was left to carry the end. A gap for the cue's sake would bring that report back, and no viewer would get it. The writer now says that it holds the command, which makes an end pending: 202 after
3.1 s, also 8 s into the partition. A start or an update still gets 503, because its answer is the committed cue. One deadline now covers all steps of such a request; the read of the channel had added a second.

## What each change waits for

This is the state at `27bc0500`.

| Change | It is pending until | Meanwhile |
|---|---|---|
| Starting, updating or ending a cue; ending a broadcast | etcd has recorded it | Viewers get the change, also while etcd is down. The loss of two of the channel's stores would undo it. An end is pending too while a writer that is cut off cannot commit it; viewers then do not get it. A request that it would make fail gets 503, and a repeated end 202. |
| Revoking a stream key; deleting a channel | The channel's writer has applied it, and etcd has recorded the end | The broadcast may still be on the air, but no other can start with the key. |
| Making a channel private, suspending it, or revoking a viewer | The channel's writer has applied it, and etcd has recorded a suspended broadcast's end. Success follows 2 s later. | An edge that is cut off from etcd serves the channel as before. |
| Changing the retention or the thinning | The archive has stored it | It has its effect, and a deletion of the channel would undo it. |
| Revoking an admin token | Every control node has confirmed it | A node that is cut off from etcd accepts the token. |
| Every change | A majority of etcd's witnesses has stored it | It has its effect, and a restored disk of a control node could undo it. A restore, a new admin token and a repeated creation get 503. |
