package checker

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"vaselka/internal/lab/check/history"
	"vaselka/internal/lab/load/encoder"
)

const (
	fixtureStart    = history.Time(1_800_000_000_000_000)
	fixtureTimeline = "00000000000000aa"
	fixtureSession  = 9
	firstSequence   = 100
	partsPerSegment = 5
	framesPerPart   = 6
	partDuration    = 200 * time.Millisecond
)

// fixture is a correct history of one channel, which a test then damages. Parts are numbered from 0. For each
// part, viewer 1 makes a blocking request on 240p, fetches the part and displays it, and two stores hold it.
type fixture struct {
	events    []*history.Event
	playlists []*history.Response
	parts     []*history.Response
	displays  []*history.Display
	copies    [][2]*history.Copy
}

func getPartTime(number int) history.Time {
	return fixtureStart.Add(time.Duration(number) * partDuration)
}

func formatPartName(rung string, number int) string {
	return fmt.Sprintf("%s/%s/%d.%d.m4s", fixtureTimeline, rung, firstSequence+number/partsPerSegment, number%partsPerSegment)
}

// renderPlaylist lists up to three segments that end with the given part.
func renderPlaylist(newest int) string {
	first := max(newest/partsPerSegment-2, 0)
	var text strings.Builder
	fmt.Fprintf(&text, "#EXTM3U\n#EXT-X-MEDIA-SEQUENCE:%d\n", firstSequence+first)
	for number := first * partsPerSegment; number <= newest; number++ {
		fmt.Fprintf(&text, "#EXT-X-PART:DURATION=0.2,URI=%q\n", formatPartName("240p", number))
		if number%partsPerSegment == partsPerSegment-1 {
			fmt.Fprintf(&text, "#EXTINF:1,\n%s/240p/%d.m4s\n", fixtureTimeline, firstSequence+number/partsPerSegment)
		}
	}
	return text.String()
}

func newMedia(rung string, firstPart, partCount int) *history.Media {
	return &history.Media{Size: 1000, Checksum: uint32(firstPart), Runs: []history.FrameRun{{
		Channel: uint64(encoder.HashChannel("shop")), Session: fixtureSession, Rung: rung,
		FirstIndex: firstPart * framesPerPart, FrameCount: partCount * framesPerPart,
		CaptureTime: getPartTime(firstPart).Add(-500 * time.Millisecond),
		DecodeTime:  int64(firstPart * framesPerPart * 3000), FrameDuration: 3000, IsKeyframe: firstPart%partsPerSegment == 0,
	}}}
}

func newFixture(partCount int) *fixture {
	f := new(fixture)
	const displayDelay = time.Second
	endTime := getPartTime(partCount).Add(displayDelay)
	f.add(fixtureStart.Add(-time.Second), history.Event{Viewer: &history.Viewer{ID: 1, LeaveTime: endTime, IsQualityPromised: true}})
	f.add(fixtureStart, history.Event{Sent: &history.Sent{Channel: "shop", Session: fixtureSession, FrameCount: partCount * framesPerPart}})
	for number := range partCount {
		at, sequence, part := getPartTime(number), uint64(firstSequence+number/partsPerSegment), number%partsPerSegment
		playlist := f.addResponse(fmt.Sprintf("240p.m3u8?_HLS_msn=%d&_HLS_part=%d", sequence, part), at)
		playlist.SendTime, playlist.Text = at.Add(-190*time.Millisecond), renderPlaylist(number)
		media := f.addResponse(formatPartName("240p", number), at.Add(5*time.Millisecond))
		media.Media = newMedia("240p", number, 1)
		display := &history.Display{
			Viewer: 1, Channel: "shop", Sequence: sequence, Part: part, MediaDuration: partDuration,
			StartTime: at.Add(displayDelay), EndTime: at.Add(displayDelay + partDuration),
		}
		f.add(display.EndTime, history.Event{Display: display})
		var copies [2]*history.Copy
		for index := range copies {
			copies[index] = &history.Copy{
				Node: fmt.Sprint("origin-", index), Channel: "shop", Timeline: fixtureTimeline, Sequence: sequence, Part: part,
				Checksums: map[string]uint32{"240p": uint32(number), "360p": uint32(number)}, AbsentTime: at.Add(-20 * time.Millisecond),
			}
			f.add(at.Add(20*time.Millisecond), history.Event{Copy: copies[index]})
			scanTime := at.Add(150 * time.Millisecond)
			f.add(scanTime, history.Event{Audit: &history.Audit{Node: copies[index].Node, ScanTime: scanTime}})
		}
		f.playlists, f.parts = append(f.playlists, playlist), append(f.parts, media)
		f.displays, f.copies = append(f.displays, display), append(f.copies, copies)
	}
	return f
}

func (f *fixture) add(at history.Time, event history.Event) {
	event.Time = at
	f.events = append(f.events, &event)
}

// addResponse adds a 200 to viewer 1 that took 2 ms and ended at the given time.
func (f *fixture) addResponse(name string, at history.Time) *history.Response {
	response := &history.Response{
		Viewer: 1, Server: "edge:80", Path: "/live/shop/" + name, SendTime: at.Add(-2 * time.Millisecond), EndTime: at, Status: http.StatusOK,
	}
	f.add(at, history.Event{Response: response})
	return response
}

// addBlockingResponse adds the answer to a request for part 13, sent just after part 12 was listed.
func (f *fixture) addBlockingResponse(status int, elapsed time.Duration) *history.Response {
	const number = 12
	name := fmt.Sprintf("240p.m3u8?_HLS_msn=%d&_HLS_part=%d", firstSequence+number/partsPerSegment, number%partsPerSegment+1)
	response := f.addResponse(name, getPartTime(number).Add(time.Millisecond+elapsed))
	response.Viewer, response.Status, response.SendTime = 2, status, getPartTime(number).Add(time.Millisecond)
	if status == http.StatusServiceUnavailable {
		response.RetryAfter, response.CacheControl, response.Text = "1", "no-store", "not ready"
	}
	return response
}

func (f *fixture) addFault(start, end history.Time, fault history.Fault) {
	f.add(start, history.Event{Fault: &fault})
	f.add(end, history.Event{Fault: &history.Fault{ID: fault.ID, IsEnd: true}})
}

// addPowerLoss adds a scan of origin-1 just after part 12, which finds the parts below survivorCount.
func (f *fixture) addPowerLoss(survivorCount int, damageTime history.Time) {
	scanTime := getPartTime(12).Add(100 * time.Millisecond)
	for _, copies := range f.copies[:survivorCount] {
		survivor := *copies[1]
		survivor.PowerLossScanTime = scanTime
		f.add(scanTime.Add(time.Millisecond), history.Event{Copy: &survivor})
	}
	audit := &history.Audit{Node: "origin-1", ScanTime: scanTime, IsAfterPowerLoss: true, DamageTime: damageTime}
	f.add(scanTime.Add(time.Millisecond), history.Event{Audit: audit})
}

// partAfterLoss starts the fourth segment.
const partAfterLoss = 15

// shiftFrames makes every part from partAfterLoss on hold later frames, as after a loss.
func (f *fixture) shiftFrames(frameCount int) {
	f.events[1].Sent.FrameCount += max(frameCount, 0)
	for _, part := range f.parts[partAfterLoss:] {
		part.Media.Runs[0].FirstIndex += frameCount
	}
}

// markDiscontinuity puts a discontinuity before partAfterLoss.
func (f *fixture) markDiscontinuity() {
	tag := fmt.Sprintf("#EXT-X-PART:DURATION=0.2,URI=%q", formatPartName("240p", partAfterLoss))
	for _, playlist := range f.playlists[partAfterLoss:] {
		if strings.Contains(playlist.Text, tag) {
			playlist.Text = strings.Replace(playlist.Text, tag, "#EXT-X-DISCONTINUITY\n"+tag, 1)
		} else {
			playlist.Text = strings.Replace(playlist.Text, "\n", "\n#EXT-X-DISCONTINUITY-SEQUENCE:1\n", 1)
		}
	}
}

// startTimeline moves every part from partAfterLoss on to a new timeline, whose playlists list nothing older.
func (f *fixture) startTimeline() {
	const timeline = "00000000000000bb"
	tag := fmt.Sprintf("#EXT-X-PART:DURATION=0.2,URI=%q", formatPartName("240p", partAfterLoss))
	for number := partAfterLoss; number < len(f.parts); number++ {
		_, rest, _ := strings.Cut(f.playlists[number].Text, tag)
		text := fmt.Sprintf("#EXTM3U\n#EXT-X-MEDIA-SEQUENCE:%d\n%s%s", firstSequence+partAfterLoss/partsPerSegment, tag, rest)
		f.playlists[number].Text = strings.ReplaceAll(text, fixtureTimeline, timeline)
		f.parts[number].Path = strings.ReplaceAll(f.parts[number].Path, fixtureTimeline, timeline)
		f.copies[number][0].Timeline, f.copies[number][1].Timeline = timeline, timeline
	}
}

// addDate dates the first segment, offset later than its capture.
func (f *fixture) addDate(offset time.Duration) {
	tag := fmt.Sprintf("#EXT-X-PART:DURATION=0.2,URI=%q", formatPartName("240p", 0))
	date := time.UnixMicro(int64(f.parts[0].Media.Runs[0].CaptureTime)).Add(offset).Format(time.RFC3339Nano)
	for _, playlist := range f.playlists {
		playlist.Text = strings.Replace(playlist.Text, tag, "#EXT-X-PROGRAM-DATE-TIME:"+date+"\n"+tag, 1)
	}
}

func (f *fixture) addRevocation(at history.Time) {
	f.add(at, history.Event{Revocation: &history.Revocation{Channel: "shop", Duration: time.Minute}})
}

// addCue adds a cue that is requested at part 12, and listed from then on with a start that is offset later.
func (f *fixture) addCue(offset time.Duration, attributes string) {
	requestTime := getPartTime(12)
	f.add(requestTime, history.Event{Cue: &history.Cue{Channel: "shop", ID: "deal", RequestTime: requestTime}})
	date := time.UnixMicro(int64(requestTime.Add(offset))).Format(time.RFC3339Nano)
	for _, playlist := range f.playlists[12:] {
		playlist.Text += fmt.Sprintf("#EXT-X-DATERANGE:ID=\"deal\",START-DATE=%q%s\n", date, attributes)
	}
}

func (f *fixture) addCueEnd() {
	f.add(getPartTime(15), history.Event{Cue: &history.Cue{Channel: "shop", ID: "deal", IsEnd: true}})
}

// addRefusalAfterEnd ends the broadcast after its last part, and refuses a request delay after a playlist has shown that.
func (f *fixture) addRefusalAfterEnd(delay time.Duration) {
	f.addRevocation(getPartTime(30))
	f.addResponse("240p.m3u8", getPartTime(45)).Text = renderPlaylist(29) + "#EXT-X-ENDLIST\n"
	f.addResponse("240p.m3u8", getPartTime(45).Add(delay)).Status = http.StatusServiceUnavailable
}

// addRequestAfterPartition adds a partition, a request on connection 1 that outlasts it and ends with earlierStatus,
// and then a blocking request on the given connection that gets no answer.
func (f *fixture) addRequestAfterPartition(connection, earlierStatus int) {
	f.addFault(getPartTime(1), getPartTime(10), history.Fault{UnreachableServers: []string{"edge:80"}, DropsPackets: true})
	earlier := f.addResponse("240p.m3u8", getPartTime(11))
	earlier.Viewer, earlier.Connection, earlier.SendTime, earlier.Status = 2, 1, getPartTime(2), earlierStatus
	f.addBlockingResponse(0, time.Second).Connection = connection
}

// feed passes the events to a checker. Viewer 3 belongs to a second file, and so has another clock.
func (f *fixture) feed(c *checker) {
	slices.SortStableFunc(f.events, func(a, b *history.Event) int { return int(a.Time - b.Time) })
	for _, event := range f.events {
		source := 0
		if event.Response != nil && event.Response.Viewer == 3 {
			source = 1
		}
		c.handleEvent(source, event)
	}
}

func (f *fixture) check() *Report {
	c := newChecker(Options{})
	f.feed(c)
	return c.finish()
}
