package replication

import (
	"time"

	"vaselka/internal/media"
	"vaselka/internal/partlog"
)

// environment implements partlog.Environment.
type environment struct {
	*Service
}

func (e environment) Uptime() time.Duration { return e.clock.readUptime() }

func (environment) WallTime() time.Time { return time.Now() }

func (e environment) Send(nodeName string, message *partlog.Message) {
	if nodeName == e.config.Self.Name {
		e.deferred = append(e.deferred, func() { e.node.Receive(message) })
	} else if links := e.links[nodeName]; links != nil {
		e.sendToPeer(links, message)
	} else {
		e.deferred = append(e.deferred, func() { e.node.ObserveDisconnection(nodeName) })
	}
}

func (e environment) WriteEntry(entry partlog.Entry, done func(error)) {
	if err := e.disk.queueWrite(entry, done); err != nil {
		e.deferred = append(e.deferred, func() { done(err) })
	}
}

func (e environment) ListEntries(key partlog.Key) []partlog.Entry {
	return e.disk.store.ListEntries(key)
}

func (e environment) ListPositions(key partlog.Key) []partlog.EntryPosition {
	return e.disk.store.ListPositions(key)
}

func (e environment) ReadRecord(key partlog.Key, index uint64, done func(*media.Record)) {
	e.disk.queueRead(key, index, done)
}

func (e environment) WatchState(channelName string) { e.watchedStates.AddKey(channelName) }

func (e environment) UnwatchState(channelName string) { e.watchedStates.RemoveKey(channelName) }

func (e environment) RequestBroadcastConfirmation() { e.config.Broadcasts.RequestConfirmation() }

func (e environment) RequestStateConfirmation() { e.watchedStates.RequestConfirmation() }

// observer implements partlog.Observer.
type observer struct {
	*Service
}

func (o observer) OnWriterStarted(log *partlog.Writer) {
	writer := &Writer{
		WriterInfo:        log.WriterInfo,
		service:           o.Service,
		log:               log,
		nextIndex:         log.FirstIndex(),
		committed:         make(chan *media.Header, maxBacklog),
		stalled:           make(chan struct{}),
		suspensionChanges: make(chan struct{}, 1),
		done:              make(chan struct{}),
	}
	o.writers[log] = writer
	o.onWriter(writer)
}

func (o observer) OnCommitted(log *partlog.Writer, record *media.Record, latency time.Duration) {
	o.sink.Publish(log.Channel, record)
	o.metrics.commitSeconds.Observe(latency.Seconds())
	writer := o.writers[log]
	writer.unrecordedEvents.Store(new(record.Events))
	writer.canDeferAppends.Store(log.CanDeferAppends())
	writer.isUrgent.Store(log.HasViewers() && o.node.GetLoadDelay() == 0)
	o.updateSuccessor(writer)
	writer.committed <- &record.Header // Append has reserved the space.
	writer.uncommittedCount.Add(-1)
}

func (o observer) updateSuccessor(writer *Writer) {
	if links := o.links[writer.log.FindSuccessorName()]; links == nil {
		writer.successor.Store(nil)
	} else if previous := writer.successor.Load(); previous == nil || previous.BootID != links.node.BootID {
		writer.successor.Store(new(links.node))
	}
}

func (o observer) OnHistoryLoaded(log *partlog.Writer, records []*media.Record) {
	o.sink.Backfill(log.Channel, records)
	writer := o.writers[log]
	for _, record := range records {
		isOwn := record.Timeline == writer.Timeline && record.Index >= writer.FirstIndex()
		if newest := writer.NewestLoaded(); !isOwn && record.Kind != media.KindEnd && (newest == nil || newest.IsBefore(record.Position)) {
			writer.newestLoaded.Store(new(record.Header))
		}
		if record.Kind != media.KindEnd {
			writer.addLostRecord(&record.Header)
		}
	}
}

// OnWriterStalled does not queue the signal, which would then outlive the stall.
func (o observer) OnWriterStalled(log *partlog.Writer) {
	select {
	case o.writers[log].stalled <- struct{}{}:
	default:
	}
}

func (o observer) OnWriterSuspended(log *partlog.Writer, isSuspended bool) {
	writer := o.writers[log]
	writer.isSuspended.Store(isSuspended)
	select {
	case writer.suspensionChanges <- struct{}{}:
	default:
	}
}

func (o observer) OnWriterStopped(log *partlog.Writer, reason error) {
	o.sink.Withdraw(log.Channel)
	writer := o.writers[log]
	delete(o.writers, log)
	writer.err = reason
	o.updateSuccessor(writer)
	close(writer.done)
	o.config.Logger.Info("writer stopped", "channel", log.Channel, "reason", reason)
}

func (o observer) OnGenerationOpened(channelName string, state partlog.State, cause partlog.Cause, reason partlog.Reason, timing partlog.TakeoverTiming) {
	o.metrics.observeTakeover(cause, reason, timing)
	o.config.Logger.Info("generation opened", "channel", channelName, "cause", cause, "reason", reason, "duration", timing.Total,
		"timeline", state.Timeline.String(), "generation", state.Generation, "first_index", state.FirstIndex,
		"stores", state.ListStoreNames(),
		"queried_after", timing.Query, "intent_after", timing.Intent, "sealed_after", timing.Seal, "copied_after", timing.Copy)
}
