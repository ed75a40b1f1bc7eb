package checker

import (
	"maps"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/lab/check/history"
)

const millisecond = time.Millisecond

func addPlainReload(f *fixture, viewer uint64, newest int, at history.Time) {
	response := f.addResponse("240p.m3u8", at)
	response.Viewer, response.Text = viewer, renderPlaylist(newest)
}

func addUpdate(f *fixture, requestedPart, attributes string) {
	response := f.addResponse("240p.m3u8?_HLS_msn=102&_HLS_part="+requestedPart+"&_HLS_skip=NEXT", getPartTime(12).Add(50*millisecond))
	response.Viewer, response.Text = 2, "#EXTM3U\n#EXT-X-VASELKA-NEXT-PART:MSN=102,"+attributes+"\n"
}

// addSilence gives the channel audio, which its first partCount parts lack.
func addSilence(f *fixture, partCount int) {
	f.events[1].Sent.HasAudio = true
	for number, part := range f.parts {
		part.Media.HasTone, part.Media.HasSilence = number >= partCount, number < partCount
	}
}

// addPlaceholder fetches a rung's placeholder init section, and puts a map with its ID after line in each playlist that has that line.
func addPlaceholder(f *fixture, rung, line string) {
	name := fixtureTimeline + "/240p/init-1.mp4"
	f.addResponse(fixtureTimeline+"/"+rung+"/init-1.mp4", getPartTime(12)).Media = &history.Media{Size: 1, IsPlaceholder: true}
	for _, playlist := range f.playlists {
		playlist.Text = strings.Replace(playlist.Text, line, line+`#EXT-X-MAP:URI="`+name+"\"\n", 1)
	}
}

func addUplinkFault(f *fixture, channel string) {
	f.addFault(getPartTime(-5), getPartTime(-1), history.Fault{UplinkChannel: channel})
}

func TestEachRuleReportsItsViolation(t *testing.T) {
	for name, test := range map[string]struct {
		expected rule
		damage   func(*fixture)
	}{
		"playlist without segments": {ruleMissingPart, func(f *fixture) {
			f.playlists[0].Text = "#EXTM3U\n"
		}},
		"end without segments":     {ruleFalseEnd, func(f *fixture) { f.playlists[12].Text = "#EXTM3U\n#EXT-X-ENDLIST\n" }},
		"end within a segment":     {ruleFalseEnd, func(f *fixture) { f.playlists[12].Text += "#EXT-X-ENDLIST\n" }},
		"end between two segments": {ruleFalseEnd, func(f *fixture) { f.playlists[14].Text += "#EXT-X-ENDLIST\n" }},
		"cue with another date": {ruleCueChanged, func(f *fixture) {
			f.addCue(0, "")
			f.playlists[20].Text = strings.Replace(f.playlists[20].Text, `START-DATE="2`, `START-DATE="3`, 1)
		}},
		"cue with another price": {ruleCueChanged, func(f *fixture) {
			f.addCue(0, `,X-PRICE="25"`)
			f.playlists[20].Text = strings.Replace(f.playlists[20].Text, `X-PRICE="25"`, `X-PRICE="1"`, 1)
		}},
		"cue without its confirmed price": {ruleWrongPrice, func(f *fixture) {
			f.addCue(0, `,X-PRICE="25"`)
			f.events[len(f.events)-1].Cue.Price = "26"
		}},
		"update for the part that starts a cue": {ruleHiddenCueChange, func(f *fixture) {
			f.addCue(0, "")
			addUpdate(f, "2", "PART=2,DURATION=0.2")
		}},
		"init section of another rung": {ruleListingChanged, func(f *fixture) {
			f.playlists[12].Text = strings.Replace(f.playlists[12].Text, "\n", "\n#EXT-X-MAP:URI=\""+fixtureTimeline+"/360p/init-1.mp4\"\n", 1)
		}},
		"init section changed": {ruleListingChanged, func(f *fixture) {
			for index, name := range []string{"init-1.mp4", "init-2.mp4"} {
				f.playlists[12+index].Text = strings.Replace(f.playlists[12+index].Text, "\n", "\n#EXT-X-MAP:URI=\""+fixtureTimeline+"/240p/"+name+"\"\n", 1)
			}
		}},
		"playlist of another rung": {ruleListingChanged, func(f *fixture) {
			f.addResponse("360p.m3u8", getPartTime(12).Add(10*millisecond)).Text = renderPlaylist(12)
		}},
		"second copy missing":     {ruleTooFewCopies, func(f *fixture) { f.copies[12][1].Node = "origin-0" }},
		"second copy late":        {ruleTooFewCopies, func(f *fixture) { f.copies[12][1].AbsentTime = getPartTime(12).Add(millisecond) }},
		"second copy other bytes": {ruleTooFewCopies, func(f *fixture) { f.copies[12][1].Checksums["240p"]++ }},
		"second copy late, and found again by another process": {ruleTooFewCopies, func(f *fixture) {
			again := *f.copies[12][1]
			f.copies[12][1].AbsentTime, again.AbsentTime = getPartTime(12).Add(millisecond), 0
			f.add(getPartTime(20), history.Event{Copy: &again})
		}},
		"second copy not synced": {ruleTooFewCopies, func(f *fixture) { f.addPowerLoss(12, 0) }},
		"404 before the listing": {ruleFalseAbsence, func(f *fixture) {
			f.addResponse(formatPartName("240p", 12), getPartTime(11)).Status = http.StatusNotFound
		}},
		"404 for the playlist of a broadcast that continues": {ruleFalseAbsence, func(f *fixture) {
			f.addResponse("240p.m3u8", getPartTime(12)).Status = http.StatusNotFound
		}},
		"404 from a router for a broadcast that continues": {ruleFalseAbsence, func(f *fixture) {
			f.addResponse("index.m3u8", getPartTime(12)).Status = http.StatusNotFound
		}},
		"part changed": {ruleChangedBytes, func(f *fixture) {
			response := f.addResponse(formatPartName("240p", 12), getPartTime(20))
			response.Media = newMedia("240p", 12, 1)
			response.Media.Checksum++
		}},
		"segment lacks a part": {ruleSegmentDiffers, func(f *fixture) {
			f.addResponse(fixtureTimeline+"/240p/102.m4s", getPartTime(20)).Media = newMedia("240p", 10, 4)
		}},
		"listed part not found": {ruleNotRetrievable, func(f *fixture) {
			f.addResponse(formatPartName("240p", 12), getPartTime(20)).Status = http.StatusNotFound
		}},
		"not found within the window despite link delay": {ruleNotRetrievable, func(f *fixture) {
			response := f.addResponse(formatPartName("240p", 12), getPartTime(20))
			response.Status, response.HasLinkDelay = http.StatusNotFound, true
		}},
		"not found at the end of the window": {ruleNotRetrievable, func(f *fixture) {
			f.addResponse(formatPartName("240p", 12), getPartTime(12).Add(15900*millisecond)).Status = http.StatusNotFound
		}},
		"listed part never served": {ruleNotRetrievable, func(f *fixture) {
			response := f.addResponse(formatPartName("240p", 12), getPartTime(20))
			response.Status, response.IsLastAttempt = http.StatusServiceUnavailable, true
		}},

		"update for another part":         {ruleMalformedPlaylist, func(f *fixture) { addUpdate(f, "1", "PART=2,DURATION=0.2") }},
		"update with another duration":    {ruleListingChanged, func(f *fixture) { addUpdate(f, "2", "PART=2,DURATION=0.1") }},
		"plain reload behind the viewer":  {rulePlaylistBackwards, func(f *fixture) { addPlainReload(f, 1, 11, getPartTime(12).Add(9*millisecond)) }},
		"plain reload behind other clock": {rulePlaylistBackwards, func(f *fixture) { addPlainReload(f, 3, 11, getPartTime(12).Add(150*millisecond)) }},
		"part displayed twice":            {ruleDisplayBackwards, func(f *fixture) { f.displays[12].Part-- }},
		"discontinuity on one replica": {ruleListingChanged, func(f *fixture) {
			f.playlists[12].Text = strings.Replace(f.playlists[12].Text, "101.m4s\n", "101.m4s\n#EXT-X-DISCONTINUITY\n", 1)
		}},
		"rung offset by a frame": {ruleRungsDiverge, func(f *fixture) {
			response := f.addResponse(formatPartName("360p", 12), getPartTime(13))
			response.Media = newMedia("360p", 12, 1)
			response.Media.Runs[0].FirstIndex++
		}},

		"late retry-later": {ruleLateAnswer, func(f *fixture) { f.addBlockingResponse(http.StatusServiceUnavailable, 601*millisecond) }},
		"late arrival": {ruleLateAnswer, func(f *fixture) {
			response := f.addBlockingResponse(http.StatusServiceUnavailable, 700*millisecond)
			response.ArrivalTime = response.SendTime.Add(601 * millisecond)
		}},
		"late on the wire while the client was not running": {ruleLateAnswer, func(f *fixture) {
			f.addBlockingResponse(http.StatusServiceUnavailable, 700*millisecond).WireTime = 601 * millisecond
			f.add(getPartTime(12).Add(700*millisecond), history.Event{DelayStart: getPartTime(12).Add(300 * millisecond)})
		}},
		"late beyond a client delay that was recorded twice": {ruleLateAnswer, func(f *fixture) {
			f.addBlockingResponse(http.StatusServiceUnavailable, 700*millisecond)
			for range 2 {
				f.add(getPartTime(12).Add(700*millisecond), history.Event{DelayStart: getPartTime(12).Add(640 * millisecond)})
			}
		}},
		"no answer": {ruleLateAnswer, func(f *fixture) { f.addBlockingResponse(0, time.Second) }},
		"late despite an unrelated client delay": {ruleLateAnswer, func(f *fixture) {
			f.addBlockingResponse(http.StatusServiceUnavailable, 700*millisecond)
			f.add(getPartTime(15).Add(10*millisecond), history.Event{DelayStart: getPartTime(13)})
		}},
		"late while another loop was behind": {ruleLateAnswer, func(f *fixture) {
			f.addBlockingResponse(http.StatusServiceUnavailable, 700*millisecond)
			f.add(getPartTime(16), history.Event{DelayStart: getPartTime(14), DelayLoop: 1})
		}},
		"200 before the part": {ruleMissingPart, func(f *fixture) { f.addBlockingResponse(http.StatusOK, millisecond).Text = renderPlaylist(12) }},
		"old playlist": {ruleStalePlaylist, func(f *fixture) {
			response := f.addResponse("240p.m3u8?_HLS_msn=100&_HLS_part=0", getPartTime(16))
			response.Viewer, response.Text = 2, renderPlaylist(11)
		}},
		"old playlist on a CDN": {ruleStalePlaylist, func(f *fixture) {
			response := f.addResponse("240p.m3u8?_HLS_msn=100&_HLS_part=0", getPartTime(19))
			response.Viewer, response.Text, response.Path = 2, renderPlaylist(2), "/cdn/7"+response.Path
		}},
		"plain playlist that a CDN has reused": {rulePlaylistBackwards, func(f *fixture) {
			response := f.addResponse("240p.m3u8", getPartTime(16))
			response.Viewer, response.Text, response.Path = 2, renderPlaylist(14), "/cdn/7"+response.Path
		}},
		"404 on a CDN without Retry-After": {ruleUnclearRefusal, func(f *fixture) {
			response := f.addBlockingResponse(http.StatusNotFound, millisecond)
			response.Path = "/cdn/7" + response.Path + "&attempt=0"
		}},
		"404 as the retry-later of a stock player on a CDN": {ruleUnclearRefusal, func(f *fixture) {
			response := f.addBlockingResponse(http.StatusServiceUnavailable, millisecond)
			response.Status, response.Path = http.StatusNotFound, "/cdn/7"+response.Path
		}},
		"cacheable 503": {ruleUnclearRefusal, func(f *fixture) {
			f.addBlockingResponse(http.StatusServiceUnavailable, millisecond).CacheControl = "max-age=1"
		}},
		"404 for a live channel": {ruleUnclearRefusal, func(f *fixture) { f.addBlockingResponse(http.StatusNotFound, millisecond) }},
		"not a playlist":         {ruleMalformedPlaylist, func(f *fixture) { f.playlists[12].Text = "<html>" }},

		"placeholder for the media of a rung whose playlist nobody read": {ruleWrongContent, func(f *fixture) {
			addPlaceholder(f, "720p", "#EXTM3U\n")
		}},
		"placeholder for media": {ruleWrongContent, func(f *fixture) { addPlaceholder(f, "240p", "#EXTM3U\n") }},
		"corrupt frame":         {ruleWrongContent, func(f *fixture) { f.parts[12].Media.Error = "frame differs" }},
		"other channel":         {ruleWrongContent, func(f *fixture) { f.parts[12].Media.Runs[0].Channel++ }},
		"other rung":            {ruleWrongContent, func(f *fixture) { f.parts[12].Media.Runs[0].Rung = "720p" }},
		"frames never sent":     {ruleWrongContent, func(f *fixture) { f.events[1].Sent.FrameCount-- }},
		"audio replaced":        {ruleLostAudio, func(f *fixture) { addSilence(f, maxSilentPartCount+1); addUplinkFault(f, "shop") }},
		"frames skipped":        {ruleUnmarkedLoss, func(f *fixture) { f.shiftFrames(30) }},
		"frames replayed":       {ruleRepeatedFrame, func(f *fixture) { f.shiftFrames(-30); f.markDiscontinuity() }},
		"delta after a mark":    {ruleUndecodable, func(f *fixture) { f.markDiscontinuity(); f.parts[15].Media.Runs[0].IsKeyframe = false }},
		"loss behind an unfetched part": {ruleUnmarkedLoss, func(f *fixture) {
			f.shiftFrames(6)
			f.parts[14].Status = 0
		}},

		"silence without a fault":                {ruleLostAudio, func(f *fixture) { addSilence(f, 1) }},
		"silence near a fault of another uplink": {ruleLostAudio, func(f *fixture) { addSilence(f, 1); addUplinkFault(f, "other") }},
		"loss behind a new timeline":             {ruleUnmarkedLoss, func(f *fixture) { f.shiftFrames(30); f.startTimeline() }},
		"discontinuity sequence falls": {ruleDiscontinuityBackwards, func(f *fixture) {
			f.startTimeline()
			for _, playlist := range f.playlists[:partAfterLoss] {
				playlist.Text = strings.Replace(playlist.Text, "\n", "\n#EXT-X-DISCONTINUITY-SEQUENCE:1\n", 1)
			}
		}},
		"old video dated as live":   {ruleWrongDate, func(f *fixture) { f.addDate(501 * millisecond) }},
		"part after a revocation":   {ruleRevokedMedia, func(f *fixture) { f.addRevocation(getPartTime(15)) }},
		"cue on an old frame":       {ruleWrongCueDate, func(f *fixture) { f.addCue(-501*millisecond, "") }},
		"cue runs after its end":    {ruleCueEndUndone, func(f *fixture) { f.addCue(0, ""); f.addCueEnd() }},
		"retry-later after the end": {ruleEndUndone, func(f *fixture) { f.addRefusalAfterEnd(3 * time.Second) }},
		"cue never listed": {ruleUnlistedCue, func(f *fixture) {
			f.add(getPartTime(12), history.Event{Cue: &history.Cue{Channel: "shop", ID: "deal"}})
		}},
		"no answer on a connection that has recovered": {ruleLateAnswer, func(f *fixture) { f.addRequestAfterPartition(1, http.StatusBadGateway) }},
		"no answer on a connection after a partition":  {ruleLateAnswer, func(f *fixture) { f.addRequestAfterPartition(2, 0) }},
		"no answer on a connection that was idle during a partition": {ruleLateAnswer, func(f *fixture) {
			earlier := f.addResponse("240p.m3u8", getPartTime(1))
			earlier.Viewer, earlier.Connection, earlier.Status = 2, 1, http.StatusBadGateway
			f.addFault(getPartTime(3), getPartTime(10), history.Fault{UnreachableServers: []string{"edge:80"}, DropsPackets: true})
			f.addBlockingResponse(0, time.Second).Connection = 1
		}},

		"far behind live": {ruleHighLatency, func(f *fixture) {
			for _, part := range f.parts {
				part.Media.Runs[0].CaptureTime -= 2_000_000
			}
		}},
		"slow playback":     {ruleManyStalls, func(f *fixture) { f.displays[12].MediaDuration /= 2 }},
		"playback at 0.94x": {ruleManyStalls, func(f *fixture) { f.displays[12].MediaDuration = 188 * millisecond }},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(30)
			test.damage(f)
			report := f.check()
			require.Error(t, report.Err())
			require.Equal(t, report.ViolationCount, report.Promises[test.expected.promise].ViolationCounts[test.expected.name], describeReport(t, report))
		})
	}
}

func TestAllowedBehaviorIsNoViolation(t *testing.T) {
	for name, change := range map[string]func(*fixture){
		"playback at 0.95x":                        func(f *fixture) { f.displays[12].MediaDuration = 190 * millisecond },
		"audio that follows in the next part":      func(f *fixture) { addSilence(f, 1); f.parts[0].Media.HasSilence = false },
		"unchanged":                                func(*fixture) {},
		"marked loss":                              func(f *fixture) { f.shiftFrames(30); f.markDiscontinuity() },
		"short silence":                            func(f *fixture) { addSilence(f, maxSilentPartCount); addUplinkFault(f, "shop") },
		"part not fetched":                         func(f *fixture) { f.parts[14].Status = 0 },
		"power loss after the sync":                func(f *fixture) { f.addPowerLoss(13, 0) },
		"power loss of a disk that was emptied":    func(f *fixture) { f.addPowerLoss(0, getPartTime(12).Add(30*millisecond)) },
		"placeholder that no media is listed with": func(f *fixture) { addPlaceholder(f, "240p", "no such line") },
		"whole segment": func(f *fixture) {
			f.addResponse(fixtureTimeline+"/240p/102.m4s", getPartTime(20)).Media = newMedia("240p", 10, 5)
		},
		"shared retry-later on a CDN": func(f *fixture) {
			response := f.addBlockingResponse(http.StatusServiceUnavailable, time.Second)
			response.Status, response.Path = http.StatusNotFound, "/cdn/7"+response.Path+"&attempt=0"
		},
		"retry-later":            func(f *fixture) { f.addBlockingResponse(http.StatusServiceUnavailable, 550*millisecond) },
		"clock within tolerance": func(f *fixture) { addPlainReload(f, 3, 11, getPartTime(12).Add(50*millisecond)) },
		"404 for an unlisted part": func(f *fixture) {
			f.addResponse(fixtureTimeline+"/240p/102.5.m4s", getPartTime(20)).Status = http.StatusNotFound
		},
		"request delayed past the window by its link": func(f *fixture) {
			response := f.addResponse(formatPartName("240p", 12), getPartTime(120))
			response.Status, response.SendTime, response.HasLinkDelay = http.StatusNotFound, getPartTime(14), true
			f.events[0].Viewer.IsQualityPromised = false
		},
		"client not running at the deadline": func(f *fixture) {
			f.addBlockingResponse(http.StatusServiceUnavailable, 700*millisecond)
			f.add(getPartTime(12).Add(700*millisecond), history.Event{DelayStart: getPartTime(12).Add(500 * millisecond)})
		},
		"timely on the wire": func(f *fixture) {
			f.addBlockingResponse(http.StatusServiceUnavailable, 700*millisecond).WireTime = 450 * millisecond
		},
		"timely arrival that is read late": func(f *fixture) {
			response := f.addBlockingResponse(http.StatusServiceUnavailable, 700*millisecond)
			response.ArrivalTime = response.SendTime.Add(450 * millisecond)
		},
		"cue with its end":                func(f *fixture) { f.addCue(0, `,END-DATE="2030-01-01T00:00:00Z"`); f.addCueEnd() },
		"short refusal after the end":     func(f *fixture) { f.addRefusalAfterEnd(time.Second) },
		"true date":                       func(f *fixture) { f.addDate(0) },
		"last parts of a revoked channel": func(f *fixture) { f.addRevocation(getPartTime(20)) },
		"connection in TCP's backoff":     func(f *fixture) { f.addRequestAfterPartition(1, 0) },
		"edge paused": func(f *fixture) {
			f.addBlockingResponse(0, time.Second)
			f.addFault(getPartTime(13), getPartTime(20), history.Fault{UnreachableServers: []string{"edge:80"}})
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(30)
			change(f)
			report := f.check()
			require.NoError(t, report.Err(), describeReport(t, report))
			require.Equal(t, 30, report.AuditedPartCount)
		})
	}
}

func TestFaultEffectIsMeasuredAgainstItsLimits(t *testing.T) {
	f := newFixture(30)
	f.events[0].Viewer.Client = history.ClientMinimal
	f.shiftFrames(30)
	f.markDiscontinuity()
	for _, number := range []int{15, 16} {
		f.playlists[number].Status, f.parts[number].Status = 0, 0
	}
	limits := history.Limits{PartInterval: 400 * millisecond, IsLossless: true}
	f.addFault(getPartTime(14).Add(millisecond), getPartTime(16), history.Fault{Label: "kill writer", Limits: limits})

	report := f.check()
	require.Zero(t, report.ViolationCount, describeReport(t, report))
	require.Len(t, report.Faults, 1)
	require.Equal(t, Effect{PartInterval: 600 * millisecond, Recovery: 200 * millisecond, LostFrameCount: 30}, report.Faults[0].Effect)
	require.Contains(t, report.Faults[0].MissedTargets[0], "part interval 600ms > 400ms, 30 frames lost")
	require.ErrorContains(t, report.Err(), "lost 30 frames, expected 0")
}

func TestStateDoesNotGrowWithTheHistory(t *testing.T) {
	const partCount = 30 * 60 * partsPerSegment
	c := newChecker(Options{})
	newFixture(partCount).feed(c)
	require.LessOrEqual(t, len(c.channels["shop"].segments), retainedSegmentCount+1)
	require.LessOrEqual(t, len(c.playlists), maxCachedPlaylistCount)

	report := c.finish()
	require.NoError(t, report.Err())
	require.Equal(t, partCount, report.AuditedPartCount)
	require.InDelta(t, 1.5, report.Quality.MedianLatencySeconds, 0.001)
}

func TestVerdictNamesWhatWasNotChecked(t *testing.T) {
	f := newFixture(30)
	f.addResponse(formatPartName("240p", 12), getPartTime(20)).Media = newMedia("240p", 12, 1)
	require.Equal(t, []string{"survival of a power loss"}, f.check().Promises[P1].Unchecked)

	require.Equal(t, []string{"dates", "cues"}, f.check().Promises[P4].Unchecked)

	f.addDate(0)
	f.addCue(0, "")
	f.addPowerLoss(13, 0)
	report := f.check()
	require.Empty(t, report.Promises[P1].Unchecked)
	require.Equal(t, 13, report.PowerLossPartCount)
	require.NotContains(t, describeReport(t, report), "NOT CHECKED")

	f.events = slices.DeleteFunc(f.events, func(event *history.Event) bool {
		return event.Copy != nil || event.Audit != nil || event.Sent != nil
	})
	text := describeReport(t, f.check())
	require.Contains(t, text, "no violation; NOT CHECKED: two copies, survival of a power loss\n")
	require.Contains(t, text, "NOT CHECKED: that an encoder sent the frames\n")
	require.Contains(t, text, "0 of 30 advertised parts")
}

func TestPartIsUnauditedWhileOneOriginIsNotScanned(t *testing.T) {
	f := newFixture(30)
	f.events = slices.DeleteFunc(f.events, func(event *history.Event) bool {
		isOfNode := event.Copy != nil && event.Copy.Node == "origin-1" || event.Audit != nil && event.Audit.Node == "origin-1"
		return isOfNode && event.Time >= getPartTime(20)
	})
	report := f.check()
	require.NoError(t, report.Err())
	require.Equal(t, []int{20, 10}, []int{report.AuditedPartCount, report.UnauditedPartCount})
}

func TestEveryNotFoundHasACause(t *testing.T) {
	f := newFixture(90)
	for name, number := range map[string]int{
		fixtureTimeline + "/240p/102.5.m4s": 20, fixtureTimeline + "/240p/900.0.m4s": 20, formatPartName("240p", 1): 85, "index.m3u8": 89,
		formatPartName("360p", 12): 20,
	} {
		f.addResponse(name, getPartTime(number)).Status = http.StatusNotFound
	}
	f.addResponse("240p.m3u8", getPartTime(-1)).Status = http.StatusNotFound
	report := f.check()
	require.NoError(t, report.Err())
	require.ElementsMatch(t, []string{causeSegmentEnded, causeNeverListed, causeExpired, causeUnknown, causeNotLive, causeOtherRungs},
		slices.Collect(maps.Keys(report.NotFound)))
}

func TestLevelsAreAveragedPerPeriod(t *testing.T) {
	f := new(fixture)
	for minute := range 30 {
		level := &history.Level{Node: "edge-1", Role: "edge", Values: map[string]float64{"open files": float64(minute)}}
		f.add(fixtureStart.Add(time.Duration(minute)*time.Minute), history.Event{Level: level})
	}
	require.Equal(t, []LevelTrend{{"edge", "open files", []float64{4.5, 14.5, 24.5}}}, f.check().Levels)
}

func TestHistoryWithoutResponsesIsAnError(t *testing.T) {
	require.ErrorContains(t, new(fixture).check().Err(), "no playlist or media")

	f := new(fixture)
	f.addResponse("240p.m3u8?_HLS_msn=1", fixtureStart).Status = http.StatusNotFound
	require.ErrorContains(t, f.check().Err(), "no playlist or media")
}

func describeReport(t *testing.T, report *Report) string {
	var text strings.Builder
	require.NoError(t, report.WriteText(&text))
	return text.String()
}
