package control

import (
	"context"
	"strconv"
	"time"

	"vaselka/internal/archive"
	"vaselka/internal/control/admin"
	"vaselka/internal/media"
	"vaselka/internal/transport/wait"
)

const (
	// usageTimeout is how long the end of a broadcast waits for its recording to be complete. It is below standbyDelay.
	usageTimeout      = 8 * time.Second
	usagePollInterval = 200 * time.Millisecond
)

// addUsage adds the totals to the end of a broadcast, unless the archive lacks them for usageTimeout.
func (s *WebhookSender) addUsage(ctx context.Context, event *admin.Event, channelID uint64) {
	broadcastID, err := strconv.ParseUint(event.BroadcastID, 16, 64)
	if s.Archive == nil || event.Type != admin.EventEnded || channelID == 0 || err != nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, usageTimeout)
	defer cancel()
	for isWaiting := true; isWaiting; isWaiting = wait.Sleep(ctx, usagePollInterval) {
		recording, err := s.Archive.ReadRecording(ctx, archive.RecordingID{ChannelID: channelID, BroadcastID: media.TimelineID(broadcastID)})
		if err == nil && recording.IsEnded {
			event.Usage, event.EndReason = new(describeUsage(recording.SumUsage())), recording.EndReason
			return
		}
	}
}
