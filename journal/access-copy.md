# A copy of access in the store, in place of a log

A recovery must [keep the restrictions that followed its backup](bugs/security-601-recovery-lifts-later-restrictions.md). A log of changes needed two rounds of patches, and then still had four bugs.
They had two causes: a change that nobody had appended was lost for good, and the cost of a restore grew with the changes.

## Design

Each history of etcd has 64 objects, `v1/access/HISTORY-SHARD`, with the newest state of each channel: its suspension, privacy, keys and revoked viewers, and the revision of that state.
A control node reads a shard, has etcd confirm its cache, and swaps the shard if it differs. It does so at its start, after each change, and each second after an error. etcd is the only queue.

A restore lists the objects, reads them at once, and applies the restrictions of each state that follows its backup. If it cannot read them, it marks the channels that it creates, and its repetition restricts those and clears the mark, [unless access has been granted since](bugs/hang-609-recovery-undoes-grants.md).

- **A key is identified by [a keyed hash](bugs/hang-609-key-that-was-added-again.md), or else by its creation time,** which now has nanoseconds, because edges can read the store and a chosen key's plain hash permits a dictionary search. Adding a key again keeps its time, [also after its revocation](bugs/hang-609-recovery-undoes-grants.md).
- **A restored channel lists its revoked keys instead.** Otherwise the restore of an older backup by mistake would revoke the newer backup's keys (`TestRecoveryKeepsEveryKeyThatWasNotRevoked`).
- **A deleted channel stays for 7 days,** as in etcd, or without a limit if it is suspended. After that, a backup's channel returns suspended, private and without keys (`TestForgottenDeletionReturnsAChannelWithoutAccess`).
- **A wrong guess:** the first version wrote only a state that differed. A channel that went from private to public and back in an outage kept its old revision, so a backup from in between made it public. Every write of a channel is now copied.

## Options

| Option | Result |
|---|---|
| The log (8551d0a8, 18f1c126) | At 1 s per request, the restore failed after 60 s with 3,893 and with 5,442 deletions. |
| 64 shards | With 4,179 deletions, it took 2.3 s at 1 s per request, and 0.4 s at 50 ms. One run each, with SeaweedFS behind a delaying proxy. |
| One object per channel, not built | 20,000 reads, 64 at a time, are 313 s at 1 s per request (calculated). Deleted channels' objects need a reclaimer. |
| One object, not built | Each change would rewrite about 20 MB at 20,000 shows a day (calculated). |
| Creating the channels before the read, not built | Every recovery would serve a suspended show meanwhile. |

## Cost

- Each write of a channel costs each control node one read of its shard, and usually one swap. At 20,000 shows a day a shard has about 300 kB (calculated). A shard pauses for four times its last update, at most 1 s, so bursts share writes.
- A control node's start reads 64 objects and lists etcd's deleted channels.
- The restrictions of all lost histories are added up, since a later one may never have known of an earlier one's. So a second recovery from one backup applies again what was lifted after the first, and names those channels.
- A control node of the previous release gives a key that is added again a new time, so a recovery from that release's backup drops it. Its times have only seconds: keys of one second are dropped together,
  and a key that it creates, backs up and replaces within one second is kept.
- The objects of earlier histories are not reclaimed.
