package origin

import (
	"context"
	"errors"
	"path"
	"time"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/media"
)

const (
	usedCueIDTableName = "cue-ids"
	// usedCueIDTimeout is how long after a writer's start an encoder's cue may wait for the used IDs.
	usedCueIDTimeout    = 500 * time.Millisecond
	usedCueIDRetryDelay = time.Second
)

var errUsedCueIDsUnknown = errors.New("etcd has not listed the cue IDs that the broadcast has used")

// UsedCueIDs has one key for each cue of an open broadcast. Control nodes write it. Records and log states hold
// only the newest IDs, because they are rewritten whole.
type UsedCueIDs = metadata.Table[struct{}]

// NewUsedCueIDs returns the table of used cue IDs.
func NewUsedCueIDs(client *metadata.Client) *UsedCueIDs {
	table := metadata.NewTable[struct{}](client, usedCueIDTableName)
	table.OmitsValues = true
	return table
}

// FormatCueKey returns a key of UsedCueIDs, or the prefix of a broadcast's keys if cueID is empty.
func FormatCueKey(channelName string, broadcastID media.TimelineID, cueID string) string {
	return channelName + "/" + broadcastID.String() + "/" + cueID
}

// startLoadingUsedCueIDs reads the IDs that earlier writers of the broadcast have used, unless the log has them all.
func (b *broadcast) startLoadingUsedCueIDs() {
	if len(b.writer.RecentCueIDs) < media.CueHistoryLength {
		return
	}
	table := metadata.NewTable[struct{}](b.service.config.Etcd, path.Join(usedCueIDTableName, FormatCueKey(b.writer.Channel, b.getBroadcastID(), "")))
	loaded := make(chan []metadata.Entry[struct{}], 1)
	b.loadedCueIDs = loaded
	go func() {
		for {
			entries, err := table.List(context.Background())
			if err == nil {
				loaded <- entries
				return
			}
			b.logger.Debug("used cue IDs were not read", "error", err)
			select {
			case <-b.writer.Done():
				return
			case <-time.After(usedCueIDRetryDelay):
			}
		}
	}()
}

// applyUsedCueIDs returns nil once the packager has the IDs that earlier writers have used.
func (b *broadcast) applyUsedCueIDs() error {
	if b.loadedCueIDs == nil {
		return nil
	}
	var timeout <-chan time.Time
	if len(b.loadedCueIDs) == 0 {
		timeout = time.After(time.Until(b.startTime.Add(usedCueIDTimeout)))
	}
	select {
	case entries := <-b.loadedCueIDs:
		for _, used := range entries {
			b.packager.AddUsedCueID(used.Key)
		}
		b.loadedCueIDs = nil
		return nil
	case <-timeout:
		return errUsedCueIDsUnknown
	}
}
