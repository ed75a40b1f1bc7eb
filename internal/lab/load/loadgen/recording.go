package loadgen

import (
	"vaselka/internal/lab/check/history"
	"vaselka/internal/lab/load/encoder"
	"vaselka/internal/lab/load/httpclient"
	"vaselka/internal/transport/eventloop"
	"vaselka/player"
)

// recording writes one session to the history.
type recording struct {
	recorder *history.Recorder
	viewerID uint64
	channel  string
	// startTime is the origin of the player's clock.
	startTime    history.Time
	hasLinkDelay bool
}

func (r *recording) addInterval(interval player.Interval) {
	r.recorder.Record(history.Event{Display: &history.Display{
		Viewer: r.viewerID, Channel: r.channel, Sequence: interval.Position.Sequence, Part: interval.Position.Part,
		Offset: interval.Offset, MediaDuration: interval.MediaDuration,
		StartTime: r.startTime.Add(interval.Start), EndTime: r.startTime.Add(interval.End),
	}})
}

// responseRecord collects one response of a recorded session. Its methods do nothing on nil.
type responseRecord struct {
	recorder *history.Recorder
	response history.Response
	// segment is kept whole, because the checker compares it with the parts that other viewers received.
	segment []byte
}

func (r *recording) startResponse(server string, path []byte) *responseRecord {
	return &responseRecord{recorder: r.recorder, response: history.Response{
		Viewer: r.viewerID, Server: server, Path: string(path), SendTime: history.Now(), HasLinkDelay: r.hasLinkDelay,
	}}
}

func (r *responseRecord) setText(text string) {
	if r != nil {
		r.response.Text = text
	}
}

func (r *responseRecord) setMedia(media *history.Media) {
	if r != nil {
		r.response.Media = media
	}
}

func (r *responseRecord) appendSegmentBytes(data []byte) {
	if r != nil {
		r.segment = append(r.segment, data...)
	}
}

// finish records the response. header is zero if the response is incomplete.
func (r *responseRecord) finish(header httpclient.Header, loop *eventloop.Loop) {
	if r == nil {
		return
	}
	response := r.response
	response.EndTime, response.Status = history.Now(), header.Status
	response.RetryAfter, response.CacheControl = header.RetryAfter, header.CacheControl
	if arrival := loop.LatestArrival(); header.Status != 0 && !arrival.IsZero() {
		response.ArrivalTime = max(response.SendTime, history.ConvertTime(arrival))
	}
	if header.Status != 0 && r.segment != nil {
		response.Media = encoder.DescribeMedia(r.segment)
	}
	r.recorder.Record(history.Event{Response: &response})
}
