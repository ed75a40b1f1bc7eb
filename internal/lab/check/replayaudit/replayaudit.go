// Package replayaudit downloads a cluster's recordings as a viewer does, and reports each of their parts to a history, so that the
// checker can compare them with what was broadcast.
package replayaudit

import (
	"context"
	"encoding/binary"
	"fmt"
	"net/http"
	"net/url"
	"path"
	"slices"
	"time"

	"github.com/cenkalti/backoff/v5"
	"golang.org/x/sync/errgroup"

	"vaselka/internal/control/admin"
	"vaselka/internal/lab/check/history"
	"vaselka/internal/lab/check/m3u8"
	"vaselka/internal/lab/load/encoder"
	"vaselka/internal/node/launcher"
)

const (
	// completionTimeout exceeds the time after which archivers close the recording of a broadcast that has vanished.
	completionTimeout = 150 * time.Second
	pollInterval      = 50 * time.Millisecond
)

// Auditor reads the recordings of a local cluster.
type Auditor struct {
	Cluster  *launcher.Cluster
	Recorder *history.Recorder
}

// AuditChannels ends the broadcasts of the named synthetic channels, whose encoders have stopped, and reports their recordings. Those of
// deleted channels of the same names count too. It returns the longest time from an end to its complete history.
func (a Auditor) AuditChannels(ctx context.Context, names []string) (completionTime time.Duration, err error) {
	var group errgroup.Group
	completionTimes := make([]time.Duration, len(names))
	for index, name := range names {
		group.Go(func() error {
			if err := a.Cluster.Admin.EndBroadcast(ctx, name); err != nil {
				return fmt.Errorf("end the broadcast of %s: %w", name, err)
			}
			endTime := time.Now()
			_, err := a.waitForHistory(ctx, name)
			completionTimes[index] = time.Since(endTime)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return 0, err
	}
	archived, err := a.Cluster.Admin.ListArchivedChannels(ctx)
	for _, channel := range archived.Channels {
		if err == nil && slices.Contains(names, channel.Name) {
			err = a.auditChannel(ctx, channel)
		}
	}
	return slices.Max(append(completionTimes, 0)), err
}

func retryUntilTimeout[Result any](ctx context.Context, attempt func() (Result, error)) (Result, error) {
	return backoff.Retry(ctx, attempt, backoff.WithBackOff(backoff.NewConstantBackOff(pollInterval)), backoff.WithMaxElapsedTime(completionTimeout))
}

// waitForHistory returns a channel's broadcasts once all have ended.
func (a Auditor) waitForHistory(ctx context.Context, name string) ([]admin.Broadcast, error) {
	return retryUntilTimeout(ctx, func() ([]admin.Broadcast, error) {
		list, err := a.Cluster.Admin.ListBroadcasts(ctx, name, url.Values{"limit": {"1000"}})
		if slices.ContainsFunc(list.Broadcasts, func(broadcast admin.Broadcast) bool { return broadcast.EndDate == nil }) {
			err = fmt.Errorf("a recording of channel %s has not ended after %v", name, completionTimeout)
		}
		return list.Broadcasts, err
	})
}

func (a Auditor) auditChannel(ctx context.Context, channel admin.ArchivedChannel) error {
	currentName := channel.Name
	if !channel.Exists {
		currentName = fmt.Sprint("deleted-", channel.ID)
		if _, err := a.Cluster.Admin.CreateChannel(ctx, admin.CreateChannelRequest{Name: currentName, ArchivedID: channel.ID}); err != nil {
			return err
		}
	}
	broadcasts, err := a.waitForHistory(ctx, currentName)
	if err != nil {
		return err
	}
	var group errgroup.Group
	for _, broadcast := range broadcasts {
		replay := history.Replay{Channel: channel.Name, BroadcastID: broadcast.ID, StartTime: history.Time(broadcast.StartDate.UnixMicro())}
		for _, cue := range broadcast.Cues {
			replay.Cues = append(replay.Cues, history.Cue{
				Channel: channel.Name, ID: cue.ID, IsEnd: cue.EndReason != "" && cue.EndReason != "updated",
				Revision: cue.Revision, Price: cue.Attributes["price"], EndTime: history.Time(cue.EndDate.UnixMicro()),
			})
		}
		baseURL := fmt.Sprintf("%s/replay/%s/%s/", a.Cluster.PlaybackURL, currentName, broadcast.ID)
		var lastCaption *finalCaption
		if len(broadcast.Rungs) > 0 {
			if replay.Captions, lastCaption, err = fetchCaptions(ctx, baseURL); err != nil {
				return fmt.Errorf("read the captions of broadcast %s of channel %s: %w", broadcast.ID, channel.Name, err)
			}
		}
		a.Recorder.Record(history.Event{Replay: new(replay)})
		for _, rung := range broadcast.Rungs {
			group.Go(func() error {
				replay := history.Replay{Channel: replay.Channel, BroadcastID: replay.BroadcastID, StartTime: replay.StartTime, Rung: rung}
				return a.auditRung(ctx, baseURL, replay, lastCaption)
			})
		}
		if err := group.Wait(); err != nil {
			return fmt.Errorf("replay broadcast %s of channel %s: %w", broadcast.ID, channel.Name, err)
		}
	}
	return nil
}

// fetchPlaylist waits for the node to learn of a channel that was just created, and of a broadcast's end.
func fetchPlaylist(ctx context.Context, location *url.URL) (*m3u8.Playlist, error) {
	return retryUntilTimeout(ctx, func() (*m3u8.Playlist, error) {
		text, err := launcher.FetchBody(ctx, http.DefaultClient, location.String())
		if err != nil {
			return nil, err
		}
		playlist, err := m3u8.Parse(string(text))
		if err == nil && len(playlist.VariantURIs) == 0 && !playlist.IsEnded {
			return nil, fmt.Errorf("%v has no end", location)
		}
		return playlist, backoff.Permanent(err)
	})
}

func (a Auditor) auditRung(ctx context.Context, baseURL string, replay history.Replay, lastCaption *finalCaption) error {
	location, err := url.Parse(baseURL + "index.m3u8")
	if err != nil {
		return err
	}
	playlist, err := fetchPlaylist(ctx, location)
	if err != nil {
		return err
	}
	var variant *url.URL
	for _, uri := range slices.Backward(playlist.VariantURIs) {
		if candidate, err := location.Parse(uri); err == nil && path.Base(candidate.Path) == replay.Rung+".m3u8" {
			variant = candidate
		}
	}
	if variant == nil {
		return fmt.Errorf("%v lacks the rung %s", location, replay.Rung)
	}
	if playlist, err = fetchPlaylist(ctx, variant); err != nil {
		return err
	}
	for _, segment := range trimCaptionBackground(playlist.Segments, lastCaption) {
		reported := replay
		// A replay lists another rung where this one has a gap.
		if reported.IsGap = segment.IsGap || path.Dir(segment.URI) != replay.Rung; !reported.IsGap {
			if reported.Parts, err = fetchParts(ctx, variant, segment.URI); err != nil {
				return err
			}
		}
		a.Recorder.Record(history.Event{Replay: &reported})
	}
	return nil
}

// fetchParts splits a segment into its parts, each of which ends with an mdat box.
func fetchParts(ctx context.Context, playlistURL *url.URL, uri string) (parts []*history.Media, err error) {
	location, err := playlistURL.Parse(uri)
	if err != nil {
		return nil, err
	}
	data, err := launcher.FetchBody(ctx, http.DefaultClient, location.String())
	for len(data) > 0 && err == nil {
		const boxHeaderSize = 8
		size := 0
		for isComplete := false; !isComplete; {
			if size+boxHeaderSize > len(data) {
				return nil, fmt.Errorf("%s has a truncated box: its last %d bytes start with %.16q", location, len(data), data)
			}
			isComplete = string(data[size+4:size+boxHeaderSize]) == "mdat"
			size = min(size+max(int(binary.BigEndian.Uint32(data[size:])), boxHeaderSize), len(data))
		}
		parts, data = append(parts, encoder.DescribeMedia(data[:size])), data[size:]
	}
	return parts, err
}
