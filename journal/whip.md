# WHIP: how a browser's stream enters, and how it reconnects

## The problem

Every published figure assumed a perfect uplink. With recorded mobile traces as the uplink of a 1.2 Mbit/s host, about a quarter
of the frames were not listed within 1.5 s, and every viewer of the channel missed them. The server was within 1.3 points of
what reached it, so the sender had to adapt. WebRTC is the only adaptive sender that every phone already has.
[The bitrate](whip-bitrate.md) is a separate decision.

## Which part of pion

| Option | Result |
|---|---|
| `webrtc.PeerConnection` with its stock interceptors | A prototype. Its NACK generator does not see what RTX has repaired, and caused 943 kbit/s of duplicates at 2% loss. |
| `PeerConnection` with our own NACK logic | Not built, after reading v4.2.29. A track hands over repaired packets only when `Read` is next called, through a queue of 50 that drops. Its ICE mux routes by address, so media from a NAT's new mapping is dropped until the next connectivity check. ICE over TCP would bypass the ingest port's socket budget. |
| pion's STUN, DTLS, SRTP, RTP, RTCP and SDP libraries under our own ICE lite agent | Chosen. A lite agent only answers authenticated checks. One goroutine decrypts a session's packets and feeds a pure receiver, so a seeded simulation covers all decisions. |

The tests still use `PeerConnection` as a sender. Chromium, Firefox, ffmpeg 9.0 in both DTLS roles, and GStreamer 1.22 with VP8 and
H.264 all published without a change for any of them. ffmpeg 9.0 prints "Failed to read response from DELETE" when it ends. Its
trace shows that it reads the response as a chunked body without parsing the header, and neither a body nor `Connection: close`
changed that.

## Repair

- A missing packet is requested once per round trip, and that round trip includes the age of the newest packet. Requests are
  therefore not repeated into a queue or an outage. In simulation, retransmissions never exceed lost packets, even behind 1 s of queue.
- A keyframe is requested 500 ms after the first possible repair, but the hole is given up only when that keyframe has arrived.
  A late repair costs one keyframe and no discontinuity. With 250 ms, a trace with 20% loss lost 0.6 s of video twice that 500 ms repaired,
  and 24 traces needed 14 keyframe requests instead of 9.
- A hole of over 2 s is not repaired. Chromium takes retransmissions out of the encoder's bitrate, which fell to 48 kbit/s after
  a 10 s outage, for packets that were far too late.
- Audio waits for video. A browser paces video and not audio, so audio alone would look like a still scene, and be published with
  a held picture.
- Chromium retransmits audio if the answer has `nack` for it, although it never offers that. The page adds the line to its
  offer. On a trace with 10 s of 20% loss, the audio that arrived rose from 94.0% to 99.2%.

## Capture times

A sender report maps RTP time to the sender's clock, and an RFC 3611 echo gives a round trip. Single samples erred by 2 s in the
prototype, because the uplink queues. The receiver keeps the least delay of each direction separately and takes the midpoint, so
one fast packet each way is enough, and they need not belong to one exchange. Against a burnt-in clock the median error is 5 ms.
`abs-capture-time` was as accurate in the prototype, but a page must enable it, so it is not used.

A browser's first periodic report comes up to a second after its first frame.

| Option for the frames before it | Result |
|---|---|
| Assume the default delay of 300 ms | They were dated 0.26 s early. |
| Wait for the report | Not built. It would add up to a second to every reconnection, and so exceed the 2 s that one may take. |
| Request the report (RFC 6051), and wait for at most 500 ms | Chosen. Chromium and Firefox answer at once. The largest error in a show with three sessions fell to 13 ms, and reconnections took no longer. On links of 90 kbit/s, and with a round trip of 600 ms, the sampled errors were under 35 ms. |

The requested report can be queued behind the first keyframe, which would make dates too fresh by half of that wait. The first
media packet has met no queue, so its transit time bounds the uplink's delay too. A first keyframe that took over 3 s to arrive
would be taken for a wrong clock; the adapter declares the excess as queueing.

## Reconnecting

| Question | Choice |
|---|---|
| How does the page notice a dead node? | The node sends a report every 40 ms, and the page reads its byte counter. Silence for 400 ms starts a reconnection. A slow uplink does not, because reports keep arriving. |
| An ICE restart for a new network, and a new session for a dead node? | The page cannot tell them apart, so it always starts a new session. That is one mechanism, and both cases take about 1.5 s from part to part. The node supports restarts for other senders. |
| What if the silence is only a radio outage? | The old session is kept until the new one is connected, and wins if it recovers first. |
| A NAT changes the phone's mapping | The sender cannot notice that. The node finds the session by SSRC, and follows the first packet that SRTP authenticates. |
| How does the page learn why it was stopped? | DTLS carries no reason, so the node keeps it for 30 s at the session's URL. A data channel would have needed SCTP. |
| Does `DELETE` end the broadcast? | Only with a parameter, because a sender that reconnects deletes its old session too. |
| What if no writer commits the end of a show? | The node used to give up after 2 s and answer 200. It now tries for 30 s and then answers 503. The page cannot retry, because its session is gone. |
| Who may read the viewer count? | Routers know it but cannot check a stream key. The ingest node gives the session a random token and reports it to routers. |

## What a host is charged for

Only authentic SRTP used to count towards a channel's bitrate limit, so a host with a key could have any number of connectivity
checks answered and DTLS records parsed. Now every packet from an address that has passed a check is charged before it is parsed or queued.
A packet from another address is charged only once it proves authentic: its SSRC is not secret, so anyone could otherwise end a show.

## Wrong guesses

- A sender that does not know the request for a sender report was expected to ignore it. GStreamer 1.22 stopped sending all media in
  6 of 6 runs, while every browser test passed. Only senders that offer `goog-remb` now get the request.
- A packet with an SPS was taken for the start of a keyframe. GStreamer repeats the SPS before each slice, so video could resume at a
  keyframe's last slice.
- ffmpeg 9.0 sometimes hung on a link with loss, and our handshake was suspected. A relay that drops one chosen packet showed that it
  completes in both roles, unless ffmpeg is the DTLS server and its last flight is lost. ffmpeg then answers each retransmission with application data.
- ICE over TCP failed in a few percent of the runs on a busy machine, and the sender was suspected. The cause was ours: pion's
  integrity check uses the spare capacity of the message as scratch space, which was the next packet in the read buffer.
- Switching cameras seemed to stop the video. Chromium's second test camera is the cause: with a switch back to the first, video continues.
- The viewer in the end-to-end test once read a clock that was minutes old. The bars replaced only the luma, and the reader used
  the red channel, so the result depended on which bits were set at that time of day.

## What the host page does in each failure

This is the state at `27bc0500`.

| Event | Result |
|---|---|
| The uplink slows down | The node lowers the bitrate, to 100 kbit/s at the least, and the page lowers the resolution to as little as 180p. The ladder stays the same. |
| Packets are lost | The node requests them again. If video is still missing after a round trip and 500 ms, it requests a keyframe, and the stream resumes there behind a discontinuity. Lost audio becomes silence, with a discontinuity at the next keyframe. |
| The link stops in both directions | After 400 ms the page lowers its bitrate to 100 kbit/s, so that little is queued when the link returns. If over 2 s of packets were lost, the node requests a keyframe at once. |
| A NAT gives the phone another address | The session continues. |
| The phone changes networks, or its ingest node fails | After 400 ms without a packet, the page connects to the next node. It keeps the old session if that recovers first. |
| Its region fails or is cut off | The page asks the nodes of all regions at once. It takes the nearest of another region only if none of its own has accepted hosts within 400 ms. |
| The show's backup stream has taken over | The page shows "Standby", and keeps sending. "End show" ends both streams. |
| The ingest node drains | The page moves to another node, once that has transcoding capacity for it. |
| An origin fails | The host notices nothing, and no frame is lost. |
| The seller presses "End show" | The page stops sending, and shows "Ending" until the cluster has recorded the end. It repeats its request at every ingest node for up to 3 min. It cannot end a show that another device is sending, but any device with the key can end one whose host is away. |
| The page is reloaded | It continues the same broadcast, with the same camera and mute. It starts no new one, and waits for the seller if the browser opens another camera. |
| The page is closed | Viewers see that the host is away until `--idle-timeout`. |
| The cluster has committed nothing for 2 s | The page shows "Reconnecting" in place of "Live". |
| The node has answered no request for a report for 5 s | The page shows "Unconfirmed" in place of "Live", and keeps sending. |
| No edge can serve the channel | The page warns that viewers cannot see the show. |
| The system ends or mutes the camera or the microphone | The page names the device, and opens it again as soon as it can. It never changes to another camera by itself. |
| An operator ends the broadcast or revokes the key, or another host is live | The page stops and says why. |

The page gets its viewer count from a router. A router with `--location` knows only the edges that it monitors, for that count and for the warning.

At the end, ffmpeg 9.0 prints "Failed to read response from DELETE", which is harmless.
