# Numbered fields

## Problem

Record headers, the packager's state and the messages between nodes were sequences of positional fields. A field could only be appended, and
only where nothing followed. A header is followed by its payload, so `219071b` hid three new fields at the end of `ResumeState`, behind a marker.
The barrier result had a reserved position and four optional tails, and the packager's state had six. Each format was written twice, once per
direction. Recordings will make the header's format permanent, so it had to be able to grow first.

## Options

| Option | Result |
|---|---|
| Generated Protocol Buffers code | Not built. It needs `protoc` in the build, and a second struct for each message with a conversion in each direction, so a field is written down four times. |
| CBOR or JSON from struct tags | Not built for records: both reflect on every field, and the messages of the fan-out tree have unexported fields. Reports and cue requests were JSON already, and stay so. |
| One function per message, which passes numbers and addresses to a reader or a writer | Chosen. It writes the wire format of Protocol Buffers, so `protoc --decode_raw` reads it. A field is one line. |

The reader requires ascending numbers, which every common encoder of Protocol Buffers produces. It then needs no dispatch: each call compares one byte with the
expected tag. The writer panics at a repeated number, which catches two changes that pick the same one.

## Measurements

`BenchmarkRecordEncoding` encodes and decodes one record of five rungs with a cue, and verifies its checksums. `BenchmarkPackageSecond` builds five records,
each with a packager state. These are medians and ranges of four alternating runs on one core of an idle AMD EPYC.

| | `219071b` | `68ab5aed` | Change |
|---|--:|--:|--:|
| A record of 255 kB | 16.6 µs (16.3 to 17.4) | 16.9 µs (16.2 to 18.3) | +2% |
| A record of 5 kB | 4.56 µs (4.21 to 4.96) | 4.74 µs (4.47 to 5.11) | +4% |
| Packaging a second | 300 µs (290 to 333) | 324 µs (286 to 346) | +8% |
| The header's size | 792 bytes | 842 bytes | +6% |

Each median lies within the other's range.

The first version was 35% slower for the small record, on a busy machine. The guess was the cost of the tags. The profile showed write barriers instead, at 22%: advancing
a slice, or assigning the result of `binary.AppendUvarint`, stores a pointer into a heap object for each field. An integer offset and appends in place removed them.
The new code still runs more instructions, 38,800 against 24,700 per small record under callgrind. It makes up for that by allocating 3.3 kB instead of 4.3 kB:
it sizes each list and the output once.

## Unknown fields

A store or relay decodes a header and encodes it again, so during a rolling upgrade an older one would drop a newer writer's fields. A header therefore keeps the
unknown fields at its top level.

- Keeping the original bytes in the header was rejected. Headers are copied and then changed, as for etcd, and a copy would silently encode as its original.
- Keeping unknown fields in rungs and cues was rejected. A packager carries those from record to record, so an older one would go on publishing values that it
  cannot maintain, and equal rungs would compare as different.

## The native protocol

It stays positional. It is public, so released encoders and users' own must keep working, and a second encoding for the same messages between nodes would be the
duplicate that this change removes. Its decoders ignore trailing bytes, so new fields go into one numbered message at the end.

## Versions

Every service had its own version in its ALPN name, and none had ever been raised. There is now one, `wire.ProtocolVersion`. A refused handshake alone would not protect
etcd, where nodes of two releases would rewrite each other's log states. So a node also does not register while all registered nodes have another version.
The first rule was to wait while any had. One stray edge of the earlier release could then have kept every origin from restarting.

Store files have version 2 although only their headers differ. `219071b` takes an entry with an unknown header for damage, and would have recycled the files. It refuses
a file of an unknown version.
