package admission

import (
	"time"

	"vaselka/internal/transport/httpserver"
)

const (
	// initialBuffer is the time for which a connection counts as a viewer before its first media has been sent to it.
	initialBuffer = time.Second
	// PlayerTimeout exceeds a player's buffer, and the time in which it finds its rung under a higher ceiling.
	PlayerTimeout = 5 * time.Second
	// reloadTimeout exceeds the interval between a waiting player's requests for its playlist.
	reloadTimeout = 3 * time.Second
	// stepDownTimeout is the time after which a player above its ceiling is taken to ignore it.
	stepDownTimeout = 3 * time.Second
	// heldDecay applies per update. It halves a held bitrate in 90 s, so that a lasting overload is shared equally.
	heldDecay = 0.99846
	// heldGrowth applies per update too. A viewer holds a rung after playing it for 5 s, so a crowd that has stepped up too far
	// steps down before the others.
	heldGrowth = 0.04
	// heldShare of the fair bitrate can be held. The rest covers the noise of the estimates, which would otherwise keep
	// putting new viewers on the lowest rung.
	heldShare = 0.8
)

var typicalLadder = Ladder{typicalMinBitrate, typicalMaxBitrate}

// Viewer is the state of one connection. It counts as a viewer for as long as the media that was sent to it takes to
// play. So requests without a body count for nothing, several connections of one player add up to one viewer, and a
// client that downloads faster than it can play counts as one.
type Viewer struct {
	worker      *Worker
	connection  httpserver.Connection
	source      *source
	Entitlement Entitlement
	// IsChannelStalled points to whether players wait for the channel of the last request for media. It may be nil.
	IsChannelStalled *bool
	ladder           Ladder
	rungIndex        int
	// output is the connection's as of the last update.
	output httpserver.Output
	// sentBitrate is a moving average of the output over about PlayerTimeout.
	sentBitrate float64
	// bufferEnd is the time at which the media that has been sent has played.
	bufferEnd time.Duration
	// upstreamDebtEnd is the time at which the connection has paid for the rungs that it made the edge receive.
	upstreamDebtEnd time.Duration
	// limitedAt is when the player joined, stepped up or was at its ceiling, and compliantAt when it was not above it.
	limitedAt, compliantAt time.Duration

	priority    Priority
	hasPriority bool
	// isAccepted means that Admit has accepted the last request, and hasStarted that a playable response has begun. isTracked means that the
	// viewer is in worker.viewers, and isPlaying that it is included in the controller's count.
	isAccepted, hasStarted, isTracked, isPlaying bool
	// isCache means that the connection is in worker.caches instead, and is never a viewer.
	isCache bool

	socket socketHistory
}

// NewViewer returns the state of a new connection, which must not be copied after its first use.
func (w *Worker) NewViewer(connection httpserver.Connection, rank float64) Viewer {
	source := w.controller.sources.findSource(connection.ReadPeerAddress())
	return Viewer{worker: w, connection: connection, source: source, Entitlement: Entitlement{rank: float32(rank)}, ladder: typicalLadder}
}

// Admit decides on a playback request. It can refuse a connection's first one, and one for media from a connection
// that has not played lately. Only the first request's priority counts. It takes no capacity.
func (v *Viewer) Admit(priority Priority, isMedia bool) bool {
	if !v.hasPriority {
		v.priority, v.hasPriority = priority, true
	}
	if v.isPlaying || v.IsEstablished() || v.isAccepted && !isMedia {
		return true
	}
	controller := v.worker.controller
	v.isAccepted = controller.ViewerCount() < controller.Status().Limits[v.priority]
	return v.isAccepted
}

// IsEstablished reports that the connection has played lately, and so needs no call of StartMedia.
func (v *Viewer) IsEstablished() bool { return v.isTracked && v.hasStarted }

// StartMedia decides on an admitted request again when its media is ready. The connection counts as a viewer in advance
// only if isPlayable, which means that it can take a whole part or segment. Workers that decide at the same moment can
// each exceed the limit by one.
func (v *Viewer) StartMedia(isPlayable bool, now time.Duration) bool {
	if v.IsEstablished() || v.connection == nil {
		return true
	}
	if !v.Admit(v.priority, true) {
		return false
	}
	if !v.isTracked {
		v.isTracked, v.bufferEnd, v.limitedAt, v.compliantAt = true, now, now, now
		v.worker.viewers = append(v.worker.viewers, v)
		if !v.hasStarted {
			v.bufferEnd = v.worker.updatedAt // The next update counts it only for what it has taken.
		}
		if v.output == (httpserver.Output{}) {
			v.socket.readAt = v.worker.updatedAt // A new socket's counters start at zero.
		}
	}
	if isPlayable && !v.hasStarted {
		v.hasStarted, v.priority, v.bufferEnd = true, PriorityPlaying, max(v.bufferEnd, now+initialBuffer)
	}
	v.setPlaying(v.isPlaying || v.hasStarted)
	return true
}

// WaitForMedia keeps a viewer counted whose channel has nothing to send, because it will resume without being admitted again.
func (v *Viewer) WaitForMedia(now time.Duration) {
	if v.IsEstablished() && !v.isCache && v.output.MediaSize > 0 {
		v.bufferEnd = max(v.bufferEnd, now+reloadTimeout)
		v.setPlaying(true)
	}
}

// SetRung records the rung of a request for a part or a segment.
func (v *Viewer) SetRung(ladder Ladder, index int, now time.Duration) {
	if index > v.rungIndex {
		v.limitedAt = now
	}
	v.ladder, v.rungIndex = ladder, index
}

// IsPlaying reports whether the connection counts as a viewer.
func (v *Viewer) IsPlaying() bool { return v.isPlaying }

// Close must be called when the connection has closed.
func (v *Viewer) Close() {
	if v.isCache {
		v.collectCacheOutput()
	}
	v.setPlaying(false)
	v.transferUpstreamDebt()
	v.connection = nil
}

func (v *Viewer) setPlaying(isPlaying bool) {
	switch {
	case isPlaying && !v.isPlaying:
		v.worker.controller.viewerCount.Add(1)
		v.source.viewerCount.Add(1)
	case v.isPlaying && !isPlaying:
		v.worker.controller.viewerCount.Add(-1)
		v.source.viewerCount.Add(-1)
	}
	v.isPlaying = isPlaying
}

// updateBuffer returns the output since the previous update. The buffer drains slowly while the edge itself is late,
// or an overload would look like spare capacity.
func (v *Viewer) updateBuffer(previousTime, now time.Duration, isEdgeLate bool) (added httpserver.Output) {
	previous := v.output
	v.output = v.connection.Output()
	added = httpserver.Output{
		Size: v.output.Size - previous.Size, MediaSize: v.output.MediaSize - previous.MediaSize,
		ResponseCount: v.output.ResponseCount - previous.ResponseCount,
	}
	v.sentBitrate += (8*float64(added.Size) - v.sentBitrate*(now-previousTime).Seconds()) / max(PlayerTimeout, now-previousTime).Seconds()
	duration := time.Duration(8 * float64(added.MediaSize) / v.ladder[v.rungIndex] * float64(time.Second))
	v.upstreamDebtEnd -= upstreamGain * min(duration, PlayerTimeout)
	if isEdgeLate && v.isPlaying {
		duration = max(duration, (now-previousTime)*3/4)
	}
	if duration > 0 {
		v.bufferEnd = min(max(v.bufferEnd, previousTime)+duration, now+PlayerTimeout)
	}
	if v.isPlaying && v.hasStarted && v.output.MediaSize > 0 && v.IsChannelStalled != nil && *v.IsChannelStalled {
		v.bufferEnd = max(v.bufferEnd, now+initialBuffer) // Its player may reload the playlist on another connection.
	}
	v.setPlaying(v.bufferEnd > (previousTime+now)/2)
	return added
}

// addDemand takes the fair bitrate that was in force since the previous update.
func (v *Viewer) addDemand(total *demand, fairBitrate float64, now time.Duration) {
	topIndex, ceiling := len(v.ladder)-1, v.ladder.SelectCeiling(fairBitrate, v.Entitlement)
	if ceiling < topIndex && v.rungIndex >= ceiling {
		v.limitedAt = now
	}
	if v.rungIndex <= ceiling {
		v.compliantAt = now
	}
	held := &v.Entitlement.heldBitrate
	played := float32(min(v.ladder[v.rungIndex], heldShare*fairBitrate))
	*held = max(*held*heldDecay, min(*held+heldGrowth*played, played))
	minIndex, maxIndex := v.rungIndex, v.rungIndex
	if now-v.compliantAt < stepDownTimeout {
		if minIndex = 0; now-v.limitedAt < PlayerTimeout {
			maxIndex = topIndex
		}
	}
	total.playedBitrate += v.ladder[v.rungIndex]
	total.addViewer(v.ladder, minIndex, maxIndex, v.Entitlement)
}
