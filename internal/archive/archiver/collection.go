package archiver

import (
	"context"
	"fmt"
	"slices"
	"time"

	"vaselka/internal/cluster/topology"
	"vaselka/internal/media/codec"
	"vaselka/internal/transport/wait"
	"vaselka/internal/transport/wire"
)

// serviceName is the peer service of an OriginSpool. An archiver sends one request at a time, and its answer has the same type.
const serviceName = "origin-spool"

const (
	// typeReport has the coverage of the channels that the origin writes. The answer describes what the origin keeps.
	typeReport wire.MessageType = iota + 1
	// typeFetch has a channel ID. The answer has the key of its oldest chunk, if there is one, and the file as its payload.
	typeFetch
	// typeRemove has the key of a chunk that the archiver has spooled.
	typeRemove
)

// reportInterval is the time between two of typeReport.
const reportInterval = time.Second

var serviceOptions = wire.Options{HeartbeatInterval: 2 * reportInterval, SilenceTimeout: 10 * reportInterval}

type channelCoverage struct {
	name string
	coverage
}

// spoolMessage is the body of every message of the service.
type spoolMessage struct {
	// channels has, in a report, the records that the archiver has stored, and in the answer those that the origin keeps for it.
	channels []channelCoverage
	// channelIDs have chunks. Any archiver may collect offeredChannelIDs, and the others are left to their primaries.
	channelIDs, offeredChannelIDs []uint64
	// channelNames are those whose coverage the origin needs, also if it no longer writes them.
	channelNames []string
	isDraining   bool
	channelID    uint64
	key          string
	// fetchDelay is the time from a chunk's arrival to the next typeFetch.
	fetchDelay time.Duration
	// reportsUpload, in typeRemove, asks the origin to retain the file until a report names it in uploadedKeys.
	reportsUpload bool
	uploadedKeys  []string
	// provesContinuity, in a report, says that the archiver marks a timeline that a window skips. The fifth release does not.
	provesContinuity bool
	// isCollected, in typeCopy, says that an archiver has spooled the chunk.
	isCollected bool
}

func (m *spoolMessage) visitFields(f *codec.Fields) {
	codec.List(f, 1, &m.channels, func(channel *channelCoverage, f *codec.Fields) {
		codec.Text(f, 1, &channel.name)
		codec.List(f, 2, &channel.coverage, (*recordRange).visitFields)
	})
	f.UintList(2, &m.channelIDs)
	codec.Uint(f, 3, &m.channelID)
	codec.Text(f, 4, &m.key)
	f.UintList(5, &m.offeredChannelIDs)
	f.TextList(6, &m.channelNames)
	f.Bool(7, &m.isDraining)
	codec.Int(f, 8, &m.fetchDelay)
	f.Bool(9, &m.reportsUpload)
	f.TextList(10, &m.uploadedKeys)
	f.Bool(11, &m.provesContinuity)
	f.Bool(12, &m.isCollected)
}

func sendRequest(conn *wire.Conn, messageType wire.MessageType, request spoolMessage, file ...[]byte) (answer spoolMessage, payload []byte, err error) {
	_ = conn.Send(messageType, append([][]byte{codec.Marshal(nil, request.visitFields)}, file...)...) // Receive reports a failure.
	received, err := conn.Receive()
	if err == nil {
		payload, err = codec.Unmarshal(received.Body, answer.visitFields)
	}
	return answer, payload, err
}

// followOrigins keeps a connection to each origin until ctx ends.
func (a *Archiver) followOrigins(ctx context.Context) {
	stops := map[topology.Node]context.CancelFunc{}
	for isRunning := true; isRunning; isRunning = wait.Sleep(ctx, reportInterval) {
		a.updateParents()
		a.backlog.removeExpiredOffers()
		origins := a.ListOrigins()
		for origin, stop := range stops {
			if !slices.Contains(origins, origin) {
				stop()
				delete(stops, origin)
			}
		}
		for _, origin := range origins {
			if stops[origin] == nil {
				originContext, stop := context.WithCancel(ctx)
				stops[origin] = stop
				a.tasks.Go(func() {
					// A connection that has lasted is replaced at once, so that the recorders learn what the origin keeps before they fetch it.
					for retryAt := time.Now(); wait.Sleep(originContext, time.Until(retryAt)); {
						retryAt = time.Now().Add(reportInterval)
						a.Logger.Debug("the connection to an origin's spool has ended", "origin", origin.Name, "error", a.followOrigin(originContext, origin))
					}
				})
			}
		}
	}
}

// updateParents groups the channels by the origin from which this node receives them.
func (a *Archiver) updateParents() {
	namesByParent := map[string][]string{}
	for _, channel := range a.ListSubscriptions() {
		namesByParent[channel.Parent] = append(namesByParent[channel.Parent], channel.Name)
	}
	a.namesByParent.Store(&namesByParent)
}

// buildReport returns the coverage of those of the named channels that this node records.
func (a *Archiver) buildReport(names []string) (report spoolMessage) {
	slices.Sort(names)
	for _, name := range slices.Compact(names) {
		if running, isRunning := a.recorders.Load(name); isRunning {
			report.channels = append(report.channels, channelCoverage{name, running.(*recorder).getCoverage()})
		}
	}
	return report
}

func (a *Archiver) followOrigin(ctx context.Context, origin topology.Node) error {
	conn := a.Dialer.Connect(origin.PeerAddress, serviceName, serviceOptions)
	defer conn.Close()
	defer context.AfterFunc(ctx, conn.Close)()
	var answer spoolMessage
	var nextFetchAt time.Time
	collected := collectedEntries{}
	for {
		nextReportAt := time.Now().Add(reportInterval)
		report := a.buildReport(slices.Concat((*a.namesByParent.Load())[origin.Name], answer.channelNames))
		uploadedKeys, err := collected.takeUploadedKeys()
		if err != nil {
			return err // The origin then offers its retained chunks again.
		}
		report.uploadedKeys, report.provesContinuity = uploadedKeys, true
		if answer, _, err = sendRequest(conn, typeReport, report); err != nil {
			return err
		}
		if answer.isDraining && len(answer.channelNames)+len(answer.channelIDs) > 0 {
			a.drainingOriginSeenAt.Store(new(time.Now()))
		}
		for _, kept := range answer.channels {
			if running, isRunning := a.recorders.Load(kept.name); isRunning {
				running.(*recorder).addKeptRecords(kept.coverage)
			}
		}
		if a.canCollect() {
			a.backlog.recordOffer(answer.channelIDs)
		}
		for channelIDs := a.selectCollectedChannels(answer, origin.Region); len(channelIDs) > 0 && a.canCollect(); {
			if !nextFetchAt.Before(nextReportAt) || !wait.Sleep(ctx, time.Until(nextFetchAt)) || !time.Now().Before(nextReportAt) {
				break
			}
			var isCollected bool
			if isCollected, nextFetchAt, err = a.collectChunk(ctx, conn, channelIDs[0], collected); err != nil {
				return err
			} else if !isCollected {
				channelIDs = channelIDs[1:]
			}
		}
		wait.Sleep(ctx, time.Until(nextReportAt))
	}
}

// canCollect leaves half of the spool to live channels.
func (a *Archiver) canCollect() bool {
	return a.recordingContext.Err() == nil && a.spool.mediaSize.Load() <= a.spool.getLimit()/2
}

// selectCollectedChannels returns the channels of which this node is the primary, and then those that are offered to any archiver.
// The order is the same after each report, so one archiver completes a channel before the origin offers it to others.
func (a *Archiver) selectCollectedChannels(answer spoolMessage, region string) []uint64 {
	isPrimary := func(channelID uint64) bool { return a.assign(channelID, region) == primary }
	own := slices.DeleteFunc(answer.channelIDs, func(channelID uint64) bool { return !isPrimary(channelID) })
	others := slices.DeleteFunc(answer.offeredChannelIDs, isPrimary)
	slices.Sort(own)
	slices.Sort(others)
	slices.Reverse(others) // Their primaries start at the other end.
	return append(own, others...)
}

// collectedEntries maps the key of a chunk at an origin to its entry in this node's spool.
type collectedEntries map[string]*spoolEntry

func (c collectedEntries) takeUploadedKeys() (keys []string, _ error) {
	for key, entry := range c {
		if !entry.isDequeued.Load() {
			continue
		} else if entry.isRejected.Load() {
			return nil, fmt.Errorf("the local copy of %s could not be read", key)
		}
		keys = append(keys, key)
		delete(c, key)
	}
	return keys, nil
}

// collectChunk moves a channel's oldest chunk from an origin's spool to this node's.
func (a *Archiver) collectChunk(ctx context.Context, conn *wire.Conn, channelID uint64, entries collectedEntries) (isCollected bool, nextFetchAt time.Time, err error) {
	answer, file, err := sendRequest(conn, typeFetch, spoolMessage{channelID: channelID})
	if nextFetchAt = time.Now().Add(answer.fetchDelay); err != nil || answer.key == "" {
		return false, nextFetchAt, err
	}
	if collected, err := decodeChunk(file); err != nil {
		a.reportCorruption(fmt.Errorf("%s of an origin: %w", answer.key, err))
	} else if entry, err := a.spoolCollectedChunk(ctx, collected); err != nil {
		a.warn("an origin keeps a chunk that was not spooled", "channel", collected.Channel.Name, "error", err)
		return false, nextFetchAt, nil
	} else {
		entries[answer.key] = entry
	}
	_, _, err = sendRequest(conn, typeRemove, spoolMessage{key: answer.key, reportsUpload: entries[answer.key] != nil})
	return true, nextFetchAt, err
}

// spoolCollectedChunk writes no second file for a chunk that is queued. Two origins offer each chunk, and again after each restart.
func (a *Archiver) spoolCollectedChunk(ctx context.Context, collected *chunk) (*spoolEntry, error) {
	if entry := a.findEqualChunk(describeChunk(collected)); entry != nil {
		entry.isCollected.Store(true)
		return entry, nil
	}
	entry, err := a.spool.writeChunk(ctx, collected)
	if err == nil {
		entry.isCollected.Store(true)
		a.enqueueChunk(entry)
	}
	return entry, err
}
