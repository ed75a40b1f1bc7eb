package archiver

import (
	"context"
	"fmt"
	"math/rand/v2"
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
	// typeReport has the coverage of the channels that the origin writes. The answer lists the IDs of the channels that have chunks.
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
	channels   []channelCoverage
	channelIDs []uint64
	channelID  uint64
	key        string
}

func (m *spoolMessage) visitFields(f *codec.Fields) {
	codec.List(f, 1, &m.channels, func(channel *channelCoverage, f *codec.Fields) {
		codec.Text(f, 1, &channel.name)
		codec.List(f, 2, &channel.coverage, (*recordRange).visitFields)
	})
	f.UintList(2, &m.channelIDs)
	codec.Uint(f, 3, &m.channelID)
	codec.Text(f, 4, &m.key)
}

func sendRequest(conn *wire.Conn, messageType wire.MessageType, request spoolMessage) (answer spoolMessage, payload []byte, err error) {
	_ = conn.Send(messageType, codec.Marshal(nil, request.visitFields)) // Receive reports a failure.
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
		a.updateReports()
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
					for isRunning := true; isRunning; isRunning = wait.Sleep(originContext, reportInterval) {
						a.Logger.Debug("the connection to an origin's spool has ended", "origin", origin.Name, "error", a.followOrigin(originContext, origin))
					}
				})
			}
		}
	}
}

// updateReports groups the recorders' coverage by the origin from which they receive their channels.
func (a *Archiver) updateReports() {
	reports := map[string][]channelCoverage{}
	for _, channel := range a.ListSubscriptions() {
		if running, isRunning := a.recorders.Load(channel.Name); isRunning {
			reports[channel.Parent] = append(reports[channel.Parent], channelCoverage{channel.Name, running.(*recorder).getCoverage()})
		}
	}
	a.reports.Store(&reports)
}

func (a *Archiver) followOrigin(ctx context.Context, origin topology.Node) error {
	conn := a.Dialer.Connect(origin.PeerAddress, serviceName, serviceOptions)
	defer conn.Close()
	defer context.AfterFunc(ctx, conn.Close)()
	for {
		nextReportAt := time.Now().Add(reportInterval)
		answer, _, err := sendRequest(conn, typeReport, spoolMessage{channels: (*a.reports.Load())[origin.Name]})
		if err != nil {
			return err
		}
		// One archiver takes all of a channel's chunks, since each of two would wait for the other's uploads.
		channelIDs := slices.DeleteFunc(answer.channelIDs, func(channelID uint64) bool { return a.assign(channelID, origin.Region) != primary })
		// Half of the spool is left to live channels.
		for len(channelIDs) > 0 && time.Now().Before(nextReportAt) && a.spool.mediaSize.Load() <= a.spool.limit/2 {
			index := rand.IntN(len(channelIDs))
			if isCollected, err := a.collectChunk(ctx, conn, channelIDs[index]); err != nil {
				return err
			} else if !isCollected {
				channelIDs = slices.Delete(channelIDs, index, index+1)
			}
		}
		wait.Sleep(ctx, time.Until(nextReportAt))
	}
}

// collectChunk moves a channel's oldest chunk from an origin's spool to this node's.
func (a *Archiver) collectChunk(ctx context.Context, conn *wire.Conn, channelID uint64) (isCollected bool, err error) {
	answer, file, err := sendRequest(conn, typeFetch, spoolMessage{channelID: channelID})
	if err != nil || answer.key == "" {
		return false, err
	}
	if collected, err := decodeChunk(file); err != nil {
		a.reportCorruption(fmt.Errorf("%s of an origin: %w", answer.key, err))
	} else if entry, err := a.spool.writeChunk(ctx, collected); err != nil {
		a.warn("an origin keeps a chunk that was not spooled", "channel", collected.Channel.Name, "error", err)
		return false, nil
	} else {
		u, _ := a.enqueueChunk(entry)
		u.collectedAt.Store(&entry.createdAt)
	}
	_, _, err = sendRequest(conn, typeRemove, spoolMessage{key: answer.key})
	return true, err
}
