package player

import "time"

const (
	// telemetryInterval is the time between two reports to an edge that the player reaches directly.
	telemetryInterval = 5 * time.Second
	// joinGrace is the time after a join in which a missing picture is not yet a missed deal.
	joinGrace = 2 * time.Second
)

// Telemetry is a report of the time watched since the previous one, and of the part with a picture within the deadline.
type Telemetry struct {
	IsSet                                   bool
	WatchedMilliseconds, OnTimeMilliseconds int32
}

// telemetry measures the player's deal reach, by its own estimate of its latency. The TypeScript port leaves that to its
// page, which knows the frames that were presented.
type telemetry struct {
	// startTime begins the viewing time that has not been reported, of which onTime had a picture within the deadline.
	startTime, onTime time.Duration
	// connection has carried the last report.
	connection ConnectionID
}

// recordDisplayedTime precedes the playhead's move to endTime.
func (s *session) recordDisplayedTime(endTime time.Duration) {
	head := &s.playhead
	if latency := head.time - s.captureTime(&head.part) - head.offset + s.deadlineExtension; latency <= convertSeconds(deadlineSeconds) {
		s.telemetry.onTime += max(endTime-max(head.time, s.joinTime+joinGrace), 0)
	}
}

// takeTelemetry returns Request.Telemetry for a playlist request on the active connection. On a CDN, only a request with a
// report may differ from other viewers'.
func (s *session) takeTelemetry(request *Request, hasReport bool) Telemetry {
	state := &s.telemetry
	if state.startTime = max(state.startTime, s.joinTime+joinGrace); s.playlist != nil && s.playlist.isHostAway {
		state.startTime, state.onTime = max(state.startTime, s.now), 0
	}
	watchedTime := min(max(s.now-state.startTime, 0), time.Minute) // An edge counts no more in one report.
	switch {
	case s.playlist == nil || request.Source.isOnCDN && !hasReport:
		return Telemetry{}
	case request.Source.isOnCDN:
	case state.connection != request.Connection:
		watchedTime = 0 // An edge counts no more time than has passed since a connection's first report.
	case watchedTime < telemetryInterval:
		return Telemetry{}
	}
	onTime := min(state.onTime, watchedTime)
	*state = telemetry{state.startTime + watchedTime, state.onTime - onTime, request.Connection}
	return Telemetry{true, int32(watchedTime.Milliseconds()), int32(onTime.Milliseconds())}
}
