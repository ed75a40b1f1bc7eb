package control

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"vaselka/internal/archive"
	"vaselka/internal/cluster/metadata"
	"vaselka/internal/control/admin"
)

const (
	// concurrentChannelCount is the number of channels that a request reads from the archive at once.
	concurrentChannelCount = 32
	// maxRowCount is the size from which a page takes no further channels.
	maxRowCount = 10_000
	// maxPageDuration is the time from which a page takes no further channels, so that a distant store stays within archiveTimeout.
	maxPageDuration = archiveTimeout / 4
)

// readChannelPage returns the rows of up to limit archived channels, in the order of their IDs, and the cursor of the next page.
func readChannelPage[Row any](
	ctx context.Context, source *archive.Archive, after string, limit int, readRows func(context.Context, uint64) ([]Row, error),
) (rows []Row, nextAfter string, err error) {
	var afterID uint64
	if afterID, err = strconv.ParseUint(after, 10, 64); err != nil && after != "" {
		return nil, "", newError(http.StatusBadRequest, "after is %.40q, expected the next_after of the previous page", after)
	}
	var channelIDs []uint64
	for id, err := range source.ListChannelIDs(ctx, afterID) {
		if err != nil {
			return nil, "", err
		}
		if channelIDs = append(channelIDs, id); len(channelIDs) > limit {
			break
		}
	}
	rows, readCount, startTime := []Row{}, 0, time.Now()
	for batch := range slices.Chunk(channelIDs[:min(limit, len(channelIDs))], concurrentChannelCount) {
		var group errgroup.Group
		results := make([][]Row, len(batch))
		for index, id := range batch {
			group.Go(func() (err error) {
				results[index], err = readRows(ctx, id)
				return err
			})
		}
		if err := group.Wait(); err != nil {
			return nil, "", err
		}
		if rows, readCount = append(rows, slices.Concat(results...)...), readCount+len(batch); len(rows) >= maxRowCount || time.Since(startTime) > maxPageDuration {
			break
		}
	}
	if readCount < len(channelIDs) {
		nextAfter = strconv.FormatUint(channelIDs[readCount-1], 10)
	}
	return rows, nextAfter, nil
}

func (a *API) listArchivedChannels(request *http.Request, _ noBody) (list admin.ArchivedChannelList, err error) {
	limit, err := parseLimit(request.URL.Query(), maxListLimit)
	if err != nil {
		return list, err
	}
	if err := a.refreshChannelCache(request.Context()); err != nil {
		return list, err
	}
	names := a.listChannelNamesByID()
	list.Channels, list.NextAfter, err = readChannelPage(request.Context(), a.Archive, request.URL.Query().Get("after"), limit,
		func(ctx context.Context, id uint64) ([]admin.ArchivedChannel, error) {
			stored, err := a.readArchivedChannel(ctx, id)
			return []admin.ArchivedChannel{{ID: id, Name: stored.Name, Exists: names[id] != "", Settings: stored.Settings}}, err
		})
	return list, err
}

// readArchivedChannel gives a damaged channel the longest retention, because archivers expire none of its recordings.
func (a *API) readArchivedChannel(ctx context.Context, id uint64) (archive.Channel, error) {
	stored, err := a.Archive.ReadChannel(ctx, id)
	if errors.Is(err, archive.ErrDamaged) {
		return archive.Channel{ID: id, Settings: metadata.RecordingSettings{RetentionSeconds: metadata.MaxRetentionSeconds}}, nil
	}
	return stored, err
}

func (a *API) listChannelNamesByID() map[uint64]string {
	names := map[uint64]string{}
	for _, entry := range a.Channels.ListCached() {
		names[entry.Value.ID] = entry.Key
	}
	return names
}

// adoptArchivedChannel gives a new channel the ID of one that no longer exists, and so its history. It also takes the settings, because
// the default retention could expire the recordings.
func (a *API) adoptArchivedChannel(ctx context.Context, channel *metadata.Channel, id uint64) error {
	if a.Archive == nil {
		return errNoArchive
	}
	ctx, cancel := context.WithTimeout(ctx, archiveTimeout)
	defer cancel()
	stored, err := a.readArchivedChannel(ctx, id)
	if errors.Is(err, archive.ErrNotFound) {
		return newError(http.StatusBadRequest, "archived_id is %d, expected the id of a channel in /v1/archive/channels", id)
	} else if err != nil {
		return err
	}
	channel.ID, channel.Settings.RecordingSettings, channel.RetentionRevisions = id, stored.Settings, stored.Revisions
	return nil
}

func (a *API) checkArchivedIDIsUnused(ctx context.Context, id uint64) error {
	if err := waitUntilConfirmed(ctx, a.Channels.Table); err != nil {
		return err
	}
	if name := a.listChannelNamesByID()[id]; name != "" {
		return newError(http.StatusConflict, "archived_id is %d, which is the id of channel %q", id, name)
	}
	return nil
}
