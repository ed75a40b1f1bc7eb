package restream

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"net"
	"sync"
	"time"

	"github.com/cenkalti/backoff/v5"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/status"
	"vaselka/internal/media"
	"vaselka/internal/transport/wait"
)

const (
	minRetryDelay, maxRetryDelay = 500 * time.Millisecond, 10 * time.Second
	// stableDuration is how long a connection must last to end a series of failures.
	stableDuration = 5 * time.Second
	// staleConnectionTimeout is how long after a move the retries do not back off. An SRT listener refuses the key until the failed relay's
	// connection has timed out, which takes 5 s by default.
	staleConnectionTimeout = 7 * time.Second
	// An output is slow once it has not reached the live edge for slowTimeout, and for slowTimeout after a skip.
	slowTimeout = 5 * time.Second
	// recheckInterval bounds a wait for the window, so that missingTimeout applies while it does not change.
	recheckInterval = 250 * time.Millisecond
)

// output sends a channel to one target.
type output struct {
	metadata.Output
	channel *channel
	logger  *slog.Logger
	stop    context.CancelFunc

	// mutex guards the other fields, which reports read.
	mutex sync.Mutex
	// report has the state without slowness, and the counters.
	report status.Output
	// position is that of the record that was sent last. behindSince is zero at the live edge.
	position               media.Position
	behindSince, skippedAt time.Time
}

func (o *output) update(change func(report *status.Output)) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	change(&o.report)
}

func (o *output) buildReport() status.Output {
	window := o.channel.loadView().Window
	o.mutex.Lock()
	defer o.mutex.Unlock()
	report := o.report
	if report.State == status.OutputLive {
		report.LagSeconds = measureLag(window, o.position).Seconds()
		if !o.behindSince.IsZero() && time.Since(o.behindSince) > slowTimeout || time.Since(o.skippedAt) < slowTimeout {
			report.State = status.OutputSlow
		}
	}
	return report
}

// run connects whenever the channel is live, until ctx ends.
func (o *output) run(ctx context.Context) {
	delays := &backoff.ExponentialBackOff{InitialInterval: minRetryDelay, MaxInterval: maxRetryDelay, Multiplier: 2, RandomizationFactor: 0.2}
	for ctx.Err() == nil {
		view := o.channel.loadView()
		start := findStart(view.Window, o.Rung)
		if start < 0 {
			// Without a window the channel may be live, and a report of idle would announce its end.
			if last := view.Window.Last(); last != nil && last.Kind == media.KindEnd || view.isOffAir {
				o.update(func(report *status.Output) { report.State, report.Error = status.OutputIdle, "" })
			}
			view.waitForChange(ctx)
			continue
		}
		o.update(func(report *status.Output) {
			if report.State != status.OutputFailing {
				report.State = status.OutputConnecting
			}
		})
		startedAt := time.Now()
		isConnected, err := o.sendBroadcast(ctx, view.untilOffAir, view.Window[start].Position)
		if isConnected && time.Since(startedAt) > stableDuration || time.Since(o.channel.startTime) < staleConnectionTimeout {
			delays.Reset()
		}
		if err != nil && ctx.Err() == nil && view.untilOffAir.Err() == nil {
			o.channel.metrics.failureCount.Inc()
			o.update(func(report *status.Output) {
				if report.State != status.OutputFailing {
					o.logger.Warn("an output has failed, and will be retried", "error", err)
				}
				report.State, report.Error = status.OutputFailing, describeFailure(err)
			})
			wait.Sleep(ctx, delays.NextBackOff())
		}
	}
}

// describeFailure omits the local address of a socket, and the address of the name server, which describe the cluster's network.
func describeFailure(err error) string {
	if lookup, isLookup := errors.AsType[*net.DNSError](err); isLookup {
		if lookup.IsNotFound {
			return "the host name does not exist"
		}
		return "the lookup of the host name has failed"
	}
	if operation, isOperation := errors.AsType[*net.OpError](err); isOperation {
		return operation.Op + ": " + operation.Err.Error()
	}
	return err.Error()
}

// sendBroadcast returns no error if it has sent the broadcast from start to its end. It aborts when ctx or untilOffAir ends.
func (o *output) sendBroadcast(ctx, untilOffAir context.Context, start media.Position) (isConnected bool, _ error) {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	defer context.AfterFunc(untilOffAir, func() { fail(nil) })()
	target, err := ParseTarget(o.URL)
	if err != nil {
		return false, err
	}
	o.channel.ConfirmAssignments(ctx)
	conn, err := o.channel.Dialer.connect(ctx, target, fail)
	if err != nil {
		return false, err
	}
	o.logger.Info("an output has connected", "target", target.String())
	o.update(func(report *status.Output) {
		report.ConnectionCount, o.behindSince = report.ConnectionCount+1, time.Time{}
	})
	if err := o.sendRecords(ctx, conn, start); err != nil {
		return true, cmp.Or(context.Cause(ctx), err)
	}
	conn.finish(ctx)
	return true, nil
}

func (o *output) sendRecords(ctx context.Context, conn connection, start media.Position) error {
	position, frames, connectedAt := cursor{rungName: o.Rung, start: start}, new(converter), time.Now()
	for ctx.Err() == nil {
		view := o.channel.loadView()
		next := position.advance(view.Window, time.Now())
		if next.isMissing {
			view.FetchPayload(1<<next.rungIndex, next.record.Position)
		}
		if next.record == nil || next.isMissing {
			if !next.isMissing {
				o.update(func(*status.Output) { o.behindSince = time.Time{} })
			}
			view.waitForChange(ctx)
			continue
		}
		if next.record.Kind == media.KindEnd {
			return nil
		}
		packets, err := frames.convertRecord(next)
		if err != nil {
			return err
		}
		isLate := conn.hasNewDrops() || next.isLate
		o.update(func(*status.Output) {
			if o.position = next.record.Position; o.behindSince.IsZero() {
				o.behindSince = time.Now()
			}
			if isLate {
				o.skippedAt = time.Now()
				o.channel.metrics.skipCount.Inc()
			}
		})
		size := 0
		for _, converted := range packets {
			if err := conn.writePacket(converted); err != nil {
				return err
			}
			size += len(converted.Data)
		}
		o.channel.metrics.sentSize.Add(float64(size))
		o.update(func(report *status.Output) {
			// A target that accepts each connection and then drops it stays failing.
			if report.SentSize += int64(size); size > 0 && (report.State != status.OutputFailing || time.Since(connectedAt) > stableDuration) {
				report.State, report.Error = status.OutputLive, ""
			}
		})
	}
	return ctx.Err()
}
