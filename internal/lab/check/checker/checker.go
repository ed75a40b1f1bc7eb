// Package checker judges a history against the promises P1 to P6, with one file per promise.
//
// It shares no logic with the server: it has its own reading of playlists, URLs and fMP4. It reads a history once,
// and keeps only the newest segments of each channel and the viewers that are still watching.
package checker

import (
	"cmp"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"time"

	"vaselka/internal/lab/check/history"
	"vaselka/internal/lab/check/m3u8"
)

// DefaultClockTolerance suits machines that run NTP.
const DefaultClockTolerance = 100 * time.Millisecond

const (
	// sweepInterval is how often, in history time, state that has expired is judged and removed.
	sweepInterval          = 5 * time.Second
	maxCachedPlaylistCount = 1 << 13
)

// Options describes the conditions under which a history was recorded.
type Options struct {
	// ClockTolerance bounds the difference between the clocks of two files. The default is DefaultClockTolerance.
	ClockTolerance time.Duration
	// CacheLifetime is how long a proxy between clients and edges may reuse a playlist.
	CacheLifetime time.Duration
	// CDNTierCount is the most caches between a client and an edge on a path below /cdn/. 0 means 1.
	CDNTierCount int
	// Summary, unless it is nil, replaces the one in the history.
	Summary *history.Summary
}

// instant is a time on the clock of one history file.
type instant struct {
	source int
	time   history.Time
}

// exchange is a response together with its parsed request.
type exchange struct {
	*history.Response
	resource
	source  int
	channel *channelState
	viewer  *viewerState
	// connection is nil if the history does not identify it. backoffEnd is its value when the exchange ended.
	connection *connectionState
	backoffEnd history.Time
}

func (e *exchange) sendInstant() instant { return instant{e.source, e.SendTime} }
func (e *exchange) endInstant() instant  { return instant{e.source, e.EndTime} }

type playlistKey struct{ channelName, rung, text string }

type checker struct {
	options   Options
	report    Report
	now       history.Time
	nextSweep history.Time
	channels  map[string]*channelState
	viewers   map[viewerKey]*viewerState
	// playlists caches parsed playlists. Those in it have already been compared with their channel.
	playlists map[playlistKey]*m3u8.Playlist
	faults    faultLog
	audits    map[string]*nodeAudit
	levels    levelSamples
	// absences holds the 404 answers whose cause is not yet decided.
	absences  []*exchange
	deadlines deadlineState
	quality   qualitySamples
}

// Check judges the history at path, which is a directory or one file. A violation is not an error.
func Check(path string, options Options) (*Report, error) {
	c := newChecker(options)
	if err := history.Read(path, c.handleEvent); err != nil {
		return nil, err
	}
	return c.finish(), nil
}

func newChecker(options Options) *checker {
	options.ClockTolerance = cmp.Or(options.ClockTolerance, DefaultClockTolerance)
	return &checker{
		options:   options,
		report:    newReport(),
		channels:  map[string]*channelState{},
		viewers:   map[viewerKey]*viewerState{},
		playlists: map[playlistKey]*m3u8.Playlist{},
		audits:    map[string]*nodeAudit{},
		levels:    levelSamples{},
		deadlines: deadlineState{delays: map[loopKey][]period{}},
	}
}

func (c *checker) handleEvent(source int, event *history.Event) {
	if event.Summary != nil {
		c.options.Summary = cmp.Or(c.options.Summary, event.Summary)
		c.report.CountedViolations = c.options.Summary.Violations
		return
	}
	if event.Replay != nil { // Recordings are read after the run, whose end c.now remains.
		c.addReplay(event.Replay)
		return
	}
	c.now = event.Time
	c.report.EventCount++
	switch {
	case event.Response != nil:
		c.handleResponse(source, event.Response)
	case event.Display != nil:
		c.handleDisplay(source, event.Display)
	case event.Viewer != nil:
		c.viewer(source, event.Viewer.ID).Viewer = *event.Viewer
	case event.Sent != nil:
		c.channel(event.Sent.Channel).addSent(event.Sent)
	case event.Copy != nil:
		c.addCopy(source, event.Copy)
	case event.Audit != nil:
		c.addAudit(source, event.Audit)
	case event.Revocation != nil:
		c.addRevocation(event.Revocation)
	case event.Cue != nil:
		c.addCue(source, event.Cue)
	case event.Caption != nil:
		c.channel(event.Caption.Channel).recording.addCaption(event.Caption, c.now)
	case event.Level != nil:
		c.levels.add(event.Level, event.Time)
	case event.Fault != nil:
		c.faults.add(event.Fault, event.Time)
	case event.DelayStart != 0:
		loop := loopKey{source, event.DelayLoop}
		c.deadlines.delays[loop] = append(c.deadlines.delays[loop], period{event.DelayStart, event.Time})
	}
	if c.now >= c.nextSweep {
		c.nextSweep = c.now.Add(sweepInterval)
		c.checkLateAnswers(c.now.Add(-sweepInterval))
		c.explainAbsences(c.now.Add(-sweepInterval))
		c.retireViewers(c.now.Add(-viewerLifetime))
	}
}

func (c *checker) handleResponse(source int, response *history.Response) {
	resource, isKnown := parseResource(response.Path)
	if !isKnown {
		return
	}
	if resource.isOnCDN {
		c.faults.cdnLifetime = time.Duration(max(c.options.CDNTierCount, 1)) * tierLifetime
		if response.Status == http.StatusNotFound && response.RetryAfter != "" && resource.hasAttempt {
			response.Status = http.StatusServiceUnavailable // The retry-later that a cache can share.
		}
	}
	e := &exchange{
		Response: response, resource: resource, source: source,
		channel: c.channel(resource.channelName), viewer: c.viewer(source, response.Viewer),
	}
	c.trackConnection(e)
	if e.Status == http.StatusNotFound {
		c.absences = append(c.absences, e)
	}
	if e.kind == kindMultivariant {
		return
	}
	e.channel.lastRequestTime = c.now
	e.channel.isProbed = e.channel.isProbed || e.viewer.Client == history.ClientMinimal && !e.viewer.IsTransient
	switch {
	case e.kind == kindPlaylist:
		c.handlePlaylistResponse(e)
	case e.Status == http.StatusOK && e.Media != nil:
		c.handleMedia(e)
	default:
		c.checkRetrievable(e)
	}
}

func (c *checker) handlePlaylistResponse(e *exchange) {
	if e.isBlocking {
		c.checkBlockingAnswer(e)
	}
	if e.Status != http.StatusOK {
		c.checkStillEnded(e)
		c.checkEndOfStream(e)
		e.viewer.hasEnded = e.viewer.hasEnded || e.Status == http.StatusNotFound
		return
	}
	c.checkEarlierRefusal(e)
	key := playlistKey{e.channelName, e.rung, e.Text}
	playlist, isCached := c.playlists[key]
	if !isCached {
		var err error
		if playlist, err = m3u8.Parse(e.Text); err != nil {
			c.reportExchange(ruleMalformedPlaylist, e, "%v", err)
			return
		}
		if len(c.playlists) == maxCachedPlaylistCount {
			clear(c.playlists)
		}
		c.playlists[key] = playlist
		c.addListings(e, playlist)
		c.addCueListings(e, playlist)
	}
	e.channel.lastPlaylistTime = e.EndTime
	c.checkListedCues(e, playlist)
	c.trackEnd(e, playlist)
	e.viewer.hasEnded = e.viewer.hasEnded || playlist.IsEnded
	if playlist.Update != nil {
		c.addUpdate(e, playlist.Update)
	}
	if len(playlist.Segments) > 0 {
		c.checkStreamOrder(e, playlist)
	}
	if len(playlist.Segments) == 0 && playlist.Update == nil && playlist.IsEnded {
		c.addEmptyEnd(e)
	} else {
		c.checkPlaylistOrder(e, playlist)
		c.checkPlaylistFreshness(e, playlist)
		e.viewer.newest.add(playlist.NewestPart(), e.endInstant())
		e.channel.newest.add(playlist.NewestPart(), e.endInstant())
	}
}

func (c *checker) handleMedia(e *exchange) {
	c.checkContent(e)
	if listing := findRendition(e); listing != nil && listing.isListed {
		c.report.RetrievedNameCount++
	}
	if e.kind == kindInit {
		c.checkUnchanged(e, &e.channel.init(e.name).media)
		if e.Media.IsPlaceholder {
			getInitSectionGroup(e.channel, e.name).media = e.Media
			c.checkInitSectionUse(e, e.name)
		}
		return
	}
	e.viewer.channelName = e.channelName
	c.measureViewerInterval(e.viewer, e.EndTime)
	segment := c.segment(e.channel, e.position.Sequence)
	if segment == nil || !c.checkTimeline(e, segment, e.timeline) {
		return
	}
	if e.kind == kindSegment {
		c.checkUnchanged(e, &segment.rendition(e.rung).media)
		return
	}
	part := segment.part(e.position.Part)
	c.markAdvertised(e, part, e.position)
	c.checkUnchanged(e, &part.rendition(e.rung).media)
	c.checkAlignment(e, part)
}

func (c *checker) handleDisplay(source int, display *history.Display) {
	viewer := c.viewer(source, display.Viewer)
	c.checkDisplayOrder(viewer, display)
	c.measureStall(viewer, display)
	c.addQuality(viewer, display)
	viewer.lastDisplay = display
}

func (c *checker) finish() *Report {
	c.checkLateAnswers(endOfTime)
	c.explainAbsences(endOfTime)
	c.retireViewers(endOfTime)
	for _, name := range slices.Sorted(maps.Keys(c.channels)) {
		channel := c.channels[name]
		for len(channel.segments) > 0 {
			c.retireOldestSegment(channel)
		}
		c.measureFinalOutage(channel)
		c.checkCues(channel)
		c.checkRecording(channel)
	}
	c.checkQuality()
	c.report.Faults, c.report.faultLog = c.faults.summarize(), c.faults
	c.report.AuditedNodes = slices.Sorted(maps.Keys(c.audits))
	c.report.listUncheckedClauses()
	c.report.Levels = c.levels.summarize()
	return &c.report
}

// isKnownBefore reports whether earlier certainly did not follow later, given the clock tolerance.
func (c *checker) isKnownBefore(earlier, later instant) bool {
	if earlier.source != later.source {
		later.time = later.time.Add(-c.options.ClockTolerance)
	}
	return earlier.time <= later.time
}

func (c *checker) reportExchange(rule rule, e *exchange, format string, arguments ...any) {
	c.reportViolation(rule, e.EndTime, "viewer %d, GET %s%s sent at %v: %s",
		e.Viewer, e.Server, e.Path, e.SendTime, fmt.Sprintf(format, arguments...))
}

func (c *checker) reportViolation(rule rule, at history.Time, format string, arguments ...any) {
	violation := Violation{Rule: rule.name, Time: at, Message: fmt.Sprintf(format, arguments...)}
	if fault := c.faults.findLatest(at); fault != nil {
		violation.Fault = fmt.Sprintf("%v after %s (%s)", at.Sub(fault.start).Round(time.Millisecond), fault.Label, fault.Detail)
	}
	c.report.addViolation(rule.promise, violation)
}
