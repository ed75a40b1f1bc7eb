package player_test

import (
	"slices"
	"strings"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/player"
)

// eventLog is every call of a player with its results, in the terms of the TypeScript port (web/player/core).
type eventLog struct {
	Settings map[string]float64 `json:"settings"`
	// RandomValues is the start of the player's random sequence.
	RandomValues []float64     `json:"randomValues"`
	Events       []loggedEvent `json:"events"`
	// actions belongs to the call in progress.
	actions [][]any
}

// loggedEvent has times in milliseconds. Call and each action are a method's name and its arguments.
type loggedEvent struct {
	Time    float64        `json:"time"`
	Call    []any          `json:"call"`
	Actions [][]any        `json:"actions,omitempty"`
	Status  map[string]any `json:"status,omitempty"`
}

func convertToMilliseconds(duration time.Duration) float64 {
	return float64(duration) / float64(time.Millisecond)
}

// recordCall follows each call of the player.
func (s *session) recordCall(call ...any) {
	if s.log == nil {
		return
	}
	event := loggedEvent{Time: convertToMilliseconds(s.now), Call: call, Actions: s.log.actions}
	if call[0] != "handleProgress" {
		event.Status = s.describeStatus()
	}
	s.log.Events, s.log.actions = append(s.log.Events, event), nil
}

func (s *session) describeStatus() map[string]any {
	status := s.getStatus()
	fields := map[string]any{
		"state": status.State.String(), "sequence": status.Position.Sequence, "partIndex": status.Position.Part,
		"offsetMs": convertToMilliseconds(status.Offset), "rate": status.Rate, "throughput": status.Throughput,
		"isHostAway": status.IsHostAway, "server": status.Server, "refusalStatus": status.RefusalStatus,
		"cues": describeCues(s.player.ListCurrentCues(s.now)), "unexpiredCues": describeCues(restoreListedStarts(status.Cues, s.player.ListCurrentCues(s.now))),
	}
	if !status.CaptureDate.IsZero() {
		fields["captureDate"] = status.CaptureDate.UnixMilli()
		fields["liveDate"] = float64(status.CaptureDate.Add(status.Latency).UnixMicro()) / 1000
		fields["isSourceDelayMeasured"] = status.IsSourceDelayMeasured
	}
	// The port has no ReportCue, and so no timer for it.
	if wakeTime := s.player.NextWakeTime(); !s.player.HasPendingCues() {
		fields["wakeDelay"] = convertToMilliseconds(min(wakeTime-s.now, time.Hour))
	}
	return fields
}

// restoreListedStarts undoes the extension of a cue's oldest revision, which the port leaves to selectCues.
func restoreListedStarts(cues, listed []player.Cue) (restored []player.Cue) {
	for _, cue := range cues {
		isSource := func(source player.Cue) bool {
			return source.ID == cue.ID && source.Revision == cue.Revision && source.PlannedEndDate().Equal(cue.PlannedEndDate())
		}
		source := listed[slices.IndexFunc(listed, isSource)]
		cue.StartDate, cue.Duration = source.StartDate, source.Duration
		restored = append(restored, cue)
	}
	return restored
}

func describeCues(cues []player.Cue) []any {
	descriptions := []any{}
	for _, cue := range cues {
		descriptions = append(descriptions, describeCue(cue))
	}
	return descriptions
}

func describeCue(cue player.Cue) map[string]any {
	attributes := map[string]string{}
	for _, attribute := range cue.Attributes {
		attributes[strings.ToLower(attribute.Name)] = attribute.Value
	}
	return map[string]any{
		"id": cue.ID, "firstStartDate": cue.FirstStartDate().UnixMilli(), "startDate": cue.StartDate.UnixMilli(),
		"plannedEndDate": cue.PlannedEndDate().UnixMilli(), "endDate": cue.EffectiveEndDate().UnixMilli(),
		"endReason": cue.EndReason, "attributes": attributes,
	}
}

func (s *session) handleConnected(id player.ConnectionID) {
	s.player.HandleConnected(s.now, id)
	s.recordCall("handleConnected", id)
}

func (s *session) handleDisconnected(id player.ConnectionID) {
	s.player.HandleDisconnected(s.now, id)
	s.recordCall("handleDisconnected", id)
}

func (s *session) handleResponse(id player.RequestID, status int, fields map[string]string) {
	s.player.HandleResponse(s.now, id, status, func(name string) string { return fields[name] })
	s.recordCall("handleResponse", id, status, fields)
}

func (s *session) handleProgress(id player.RequestID, byteCount int) {
	s.player.HandleProgress(s.now, id, byteCount)
	s.recordCall("handleProgress", id, byteCount)
}

func (s *session) handleComplete(id player.RequestID, byteCount int) {
	s.player.HandleComplete(s.now, id, byteCount)
	s.recordCall("handleComplete", id, byteCount)
}

func (s *session) handlePlaylist(request player.Request, text []byte) {
	if request.Kind == player.RequestMultivariant {
		multivariant, err := player.ParseMultivariant(text, request.Source.URL())
		require.NoError(s.t, err)
		s.player.HandleMultivariant(s.now, request.ID, multivariant)
	} else {
		playlist, err := player.ParsePlaylist(text)
		require.NoError(s.t, err)
		s.player.HandlePlaylist(s.now, request.ID, playlist)
	}
	s.recordCall("handlePlaylist", request.ID, string(text), request.Source.URL())
}

// recordingDriver adds the player's actions to the session's log.
type recordingDriver struct{ *session }

func (d recordingDriver) recordAction(action ...any) { d.log.actions = append(d.log.actions, action) }

func (d recordingDriver) Connect(id player.ConnectionID, server string) {
	d.recordAction("openConnection", id, server)
	d.session.Connect(id, server)
}

func (d recordingDriver) Close(id player.ConnectionID) {
	d.recordAction("closeConnection", id)
	d.session.Close(id)
}

func (d recordingDriver) Send(request player.Request) {
	logged := request
	logged.Telemetry = player.Telemetry{} // The port leaves it to its page.
	d.recordAction("sendRequest", request.ID, request.Connection, string(logged.AppendPath([]byte(request.Source.Server))))
	d.session.Send(request)
}

func (d recordingDriver) Cancel(id player.RequestID) {
	d.recordAction("cancelRequest", id)
	d.session.Cancel(id)
}

func (d recordingDriver) Decode(body player.Media) {
	rung, part := d.player.Multivariant().Rungs[body.Rung], body.Part
	if body.Kind == player.RequestInit {
		d.recordAction("decodeInitSection", body.Request, rung.Sources[0].Name, rung.Bitrate, rung.Codecs)
	} else {
		d.recordAction("decodePart", body.Request, rung.Sources[0].Name, map[string]any{
			"sequence": part.Position.Sequence, "partIndex": part.Position.Part, "date": part.Date.Milliseconds(),
			"durationMs": convertToMilliseconds(part.Duration), "discontinuityCount": part.DiscontinuityCount,
			"isIndependent": part.IsIndependent,
		})
	}
	d.session.Decode(body)
}
