package control

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/control/admin"
	"vaselka/internal/media"
	"vaselka/internal/partlog"
	"vaselka/internal/partlog/replication"
)

// Earlier releases derived webhooks from the revisions of the log states, some time after each write. The migration adds those
// that they had not derived when they stopped, ahead of the events that origins have added since.

const (
	legacyCursorKey = "logs"
	// migratedBatchSize keeps a batch within etcd's limit on a request.
	migratedBatchSize = 32
)

// legacyProgress is what the webhooks of a channel had reported.
type legacyProgress struct {
	// StateRevision is the revision of the log state that was reported last, and EventPosition that state's.
	StateRevision int64          `json:"state_revision"`
	EventPosition media.Position `json:"event_position"`
	// BroadcastID is the broadcast whose start was reported last, and IsLive reports that its end was not.
	BroadcastID string `json:"broadcast_id"`
	IsLive      bool   `json:"live"`
	partlog.HostStatus
	CueEventIDs []string `json:"cue_event_ids"`
	// Pending holds the webhooks that are not in the outbox.
	Pending []admin.Event `json:"pending"`
}

// legacyState is a log state with the events that its newest write with any added.
type legacyState struct {
	state  partlog.State
	fields struct {
		// Phase is empty if an earlier release wrote the state.
		Phase  string        `json:"phase"`
		Events []media.Event `json:"events"`
	}
}

// UnmarshalJSON reads a stored partlog.State.
func (l *legacyState) UnmarshalJSON(data []byte) error {
	return errors.Join(json.Unmarshal(data, &l.state), json.Unmarshal(data, &l.fields))
}

// migrateEvents does nothing unless an earlier release has sent webhooks. Any number of nodes may run it, and none delivers an
// event before its last transaction.
func (s *WebhookSender) migrateEvents(ctx context.Context) error {
	cursors, progresses := metadata.NewTable[int64](s.Etcd, "webhook-cursors"), metadata.NewTable[legacyProgress](s.Etcd, "webhooks")
	cursor, err := cursors.Get(ctx, legacyCursorKey)
	if err != nil {
		return err
	}
	entries, err := progresses.List(ctx)
	if err != nil || !cursor.Exists() && len(entries) == 0 {
		return err
	}
	isUnfinished := []metadata.Clause{cursors.BuildCondition(legacyCursorKey, cursor.Revision)}
	progressByChannel := map[string]legacyProgress{}
	for _, entry := range entries {
		progressByChannel[entry.Key] = entry.Value
	}
	if len(entries) > 0 {
		isUnfinished = append(isUnfinished, progresses.BuildCondition(entries[0].Key, entries[0].Revision))
	}
	stateTable := metadata.NewTable[legacyState](s.Etcd, "logs")
	states, err := stateTable.List(ctx)
	if err != nil {
		return err
	}
	stateByChannel := map[string]metadata.Entry[legacyState]{}
	for _, entry := range states {
		stateByChannel[entry.Key] = entry
		if _, isKnown := progressByChannel[entry.Key]; !isKnown {
			progressByChannel[entry.Key] = legacyProgress{}
		}
	}
	for channelName, progress := range progressByChannel {
		newest := stateByChannel[channelName]
		versions, err := listLegacyVersions(ctx, stateTable, newest, max(cursor.Value, progress.StateRevision+1))
		if err != nil {
			return err
		}
		if cursor.Value == 0 && len(versions) > 1 { // The releases without a cursor compared only the newest state.
			versions = versions[len(versions)-1:]
		}
		for _, version := range versions {
			progress.reportState(version)
		}
		if !newest.Exists() {
			progress.reportEvent(channelName, media.Event{Type: media.EventEnded, Time: time.Now().UTC()}, "")
		}
		if err := s.addMigratedBatches(ctx, channelName, progress.Pending, isUnfinished); err != nil {
			return err
		}
	}
	_, err = cursors.CompareAndDelete(ctx, legacyCursorKey, cursor.Revision, progresses.BuildClearing())
	return err
}

// listLegacyVersions returns, oldest first, the versions of a state that an earlier release wrote from firstRevision on.
func listLegacyVersions(ctx context.Context, states *metadata.Table[legacyState], version metadata.Entry[legacyState], firstRevision int64) (versions []metadata.Entry[legacyState], err error) {
	for err == nil && version.Revision >= firstRevision {
		if version.Value.fields.Phase == "" {
			versions = append(versions, version)
		}
		version, err = states.GetAtRevision(ctx, version.Key, version.Revision-1)
	}
	if errors.Is(err, rpctypes.ErrGRPCCompacted) {
		err = nil
	}
	slices.Reverse(versions)
	return versions, err
}

func (s *WebhookSender) addMigratedBatches(ctx context.Context, channelName string, webhooks []admin.Event, conditions []metadata.Clause) error {
	batches := metadata.NewTable[[]admin.Event](s.Etcd, replication.OutboxTableName)
	for index, batch := range slices.Collect(slices.Chunk(webhooks, migratedBatchSize)) {
		// The letter orders the key after those of the earlier release, and before those of origins.
		if _, _, err := batches.CompareAndSwap(ctx, fmt.Sprintf("%s/m%019d", channelName, index), 0, batch, conditions...); err != nil {
			return err
		}
	}
	return nil
}

// reportState adds the webhooks that lead to a log state.
func (p *legacyProgress) reportState(entry metadata.Entry[legacyState]) {
	state, now := entry.Value.state, time.Now().UTC()
	enterBroadcast := func(broadcastID media.TimelineID, startTime time.Time) {
		if state.BroadcastID() == broadcastID && !state.StartTime.IsZero() {
			startTime = state.StartTime
		}
		if p.BroadcastID != broadcastID.String() {
			p.reportEvent(entry.Key, media.Event{Type: media.EventEnded, Time: startTime}, "")
			p.BroadcastID, p.IsLive, p.CueEventIDs = broadcastID.String(), true, nil
			p.reportEvent(entry.Key, media.Event{Type: media.EventStarted, Time: startTime}, "")
		}
	}
	isCurrent := func() bool { return state.HasWriter() && p.BroadcastID == state.BroadcastID().String() }
	for _, event := range media.SelectEventsAfter(entry.Value.fields.Events, p.EventPosition) {
		if !isCurrent() || event.BroadcastID == state.BroadcastID() { // A release without EventPosition has reported the previous broadcast.
			enterBroadcast(event.BroadcastID, event.Time)
			p.reportEvent(entry.Key, event, "")
		}
	}
	if p.EventPosition = state.EventPosition; !isCurrent() {
		p.reportEvent(entry.Key, media.Event{Type: media.EventEnded, Time: now}, "")
	}
	// An ended broadcast with events has been reported, and may be back because its successor had no record.
	if state.IsLive() || state.IsEnded() && len(entry.Value.fields.Events) == 0 {
		enterBroadcast(state.BroadcastID(), now)
	}
	netChanges := slices.Concat(state.ListStatusEvents(), media.ListCueEvents(nil, state.Cues))
	if state.IsEnded() {
		netChanges = append(media.ListCueEvents(nil, state.Cues), media.Event{Type: media.EventEnded})
	}
	for _, event := range netChanges {
		event.Time = now
		p.reportEvent(entry.Key, event, fmt.Sprint(entry.Revision))
	}
}

// reportEvent adds the webhook for an event of the live broadcast, unless it has been reported.
func (p *legacyProgress) reportEvent(channelName string, event media.Event, batchID string) {
	status, isNew := p.ApplyEvent(event), p.IsLive
	switch {
	case event.Type == media.EventEnded:
		p.IsLive, status = false, partlog.HostStatus{}
	case event.IsHostChange():
		isNew = isNew && status != p.HostStatus
	case event.Cue.ID != "":
		isNew = isNew && !slices.Contains(p.CueEventIDs, formatCueEventID(event))
		p.CueEventIDs = append(p.CueEventIDs, formatCueEventID(event))
	}
	if isNew {
		broadcastID, _ := strconv.ParseUint(p.BroadcastID, 16, 64) // TimelineID.String has formatted it.
		event.BroadcastID = media.TimelineID(broadcastID)
		p.HostStatus, p.Pending = status, append(p.Pending, describeEvent(channelName, event, batchID))
	}
}
