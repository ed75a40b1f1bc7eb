package origin

import (
	"context"
	"errors"
	"log/slog"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/origin/native"
)

// DescribeAuthenticationError returns the refusal for an error of metadata.Channels.Authenticate.
func DescribeAuthenticationError(err error) *native.Refusal {
	switch {
	case errors.Is(err, metadata.ErrUnknownChannel):
		return native.NewRefusal(native.ReasonUnknownChannel, "%v", err)
	case errors.Is(err, metadata.ErrWrongStreamKey):
		return native.NewRefusal(native.ReasonUnauthorized, "%v", err)
	case errors.Is(err, metadata.ErrChannelSuspended):
		return native.NewRefusal(native.ReasonChannelSuspended, "%v", err)
	}
	return native.GetRefusal(err)
}

// refusalLogLimiter keeps a flood of refusals out of the process's log. The counter still has each one.
var refusalLogLimiter = rate.NewLimiter(5, 200)

// RefusalLog logs and counts the refusals of encoders.
type RefusalLog struct {
	Channels *metadata.Channels
	// Counter has the label "reason".
	Counter *prometheus.CounterVec
	Logger  *slog.Logger
}

// Record logs the channel, and the message that may quote it, only if that channel exists. Any other text in a
// channel's position may be a stream key.
func (l RefusalLog) Record(channel string, refusal *native.Refusal) {
	l.Counter.WithLabelValues(string(refusal.Reason)).Inc()
	// An encoder retries the temporary reasons many times a second.
	level := slog.LevelInfo
	if refusal.Reason == native.ReasonUnavailable || refusal.Reason == native.ReasonBusy {
		level = slog.LevelDebug
	}
	if !l.Logger.Enabled(context.Background(), level) || !refusalLogLimiter.Allow() {
		return
	}
	attributes := []any{"reason", refusal.Reason}
	if l.Channels.Cached(channel).Exists() {
		attributes = append(attributes, "channel", channel, "error", refusal.Message)
	}
	l.Logger.Log(context.Background(), level, "encoder refused", attributes...)
}
