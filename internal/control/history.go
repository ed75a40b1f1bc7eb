package control

import (
	"cmp"
	"context"
	"errors"
	"math"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"vaselka/internal/archive"
	"vaselka/internal/control/admin"
	"vaselka/internal/media"
)

const (
	defaultBroadcastLimit, maxListLimit = 100, 1000
	// maxPageCueCount is the number of revisions from which a page takes no further broadcast. An hour's auction has 72,000.
	maxPageCueCount = 50_000
	// archiveTimeout bounds a request that reads or writes the archive.
	archiveTimeout = 20 * time.Second
)

var errNoArchive = newError(http.StatusConflict, "recording is off: this control node has no --archive-url")

// withArchive gives a handler a deadline, and refuses its requests without an archive.
func withArchive[Request, Response any](a *API, handle func(*http.Request, Request) (Response, error)) func(*http.Request, Request) (Response, error) {
	return func(request *http.Request, body Request) (response Response, err error) {
		if a.Archive == nil {
			return response, errNoArchive
		}
		ctx, cancel := context.WithTimeout(request.Context(), archiveTimeout)
		defer cancel()
		return handle(request.WithContext(ctx), body)
	}
}

func parseLimit(query url.Values, defaultLimit int) (int, error) {
	if !query.Has("limit") {
		return defaultLimit, nil
	}
	limit, err := strconv.Atoi(query.Get("limit"))
	if err != nil || limit < 1 || limit > maxListLimit {
		return 0, newError(http.StatusBadRequest, "limit is %.40q, expected 1 to %d", query.Get("limit"), maxListLimit)
	}
	return limit, nil
}

func newUnknownBroadcastError(channelName, broadcastID string) error {
	return newError(http.StatusNotFound, "channel %q has no broadcast with the ID %.40q", channelName, broadcastID)
}

func (a *API) readRecording(ctx context.Context, channel channelEntry, broadcastID string) (*archive.Recording, error) {
	id, err := strconv.ParseUint(broadcastID, 16, 64)
	if err != nil {
		return nil, newUnknownBroadcastError(channel.Key, broadcastID)
	}
	recording, err := a.Archive.ReadRecording(ctx, archive.RecordingID{ChannelID: channel.Value.ID, BroadcastID: media.TimelineID(id)})
	if errors.Is(err, archive.ErrNotFound) {
		return nil, newUnknownBroadcastError(channel.Key, broadcastID)
	}
	return recording, err
}

// findRecording reads the recording that the request's path names.
func (a *API) findRecording(request *http.Request) (*archive.Recording, error) {
	channel, err := a.findChannel(request)
	if err != nil {
		return nil, err
	}
	recording, err := a.readRecording(request.Context(), channel, request.PathValue("id"))
	if err == nil && recording.IsDeleted {
		return nil, newUnknownBroadcastError(channel.Key, request.PathValue("id"))
	}
	return recording, err
}

func (a *API) listBroadcasts(request *http.Request, _ noBody) (list admin.BroadcastList, err error) {
	ctx, query := request.Context(), request.URL.Query()
	limit, err := parseLimit(query, defaultBroadcastLimit)
	if err != nil {
		return list, err
	}
	describe, err := selectDescriber(query)
	if err != nil {
		return list, err
	}
	channel, err := a.findChannel(request)
	if err != nil {
		return list, err
	}
	var after *archive.Recording
	if query.Get("after") != "" {
		if after, err = a.readRecording(ctx, channel, query.Get("after")); err != nil {
			return list, err
		}
	}
	list.Broadcasts = []admin.Broadcast{}
	cueCount := 0
	for recording, err := range a.Archive.ListRecordings(ctx, channel.Value.ID, after) {
		if damage, isDamaged := errors.AsType[*archive.DamagedRecordingError](err); isDamaged {
			list.DamagedIDs = append(list.DamagedIDs, damage.ID.BroadcastID.String())
			continue
		} else if err != nil {
			return list, err
		}
		if recording.IsDeleted {
			continue
		} else if len(list.Broadcasts) == limit || cueCount >= maxPageCueCount {
			list.NextAfter = list.Broadcasts[len(list.Broadcasts)-1].ID
			break
		}
		broadcast, err := describe(ctx, recording)
		if errors.Is(err, archive.ErrDamaged) || errors.Is(err, archive.ErrNotFound) { // It lacks its cues.
			list.DamagedIDs = append(list.DamagedIDs, broadcast.ID)
		} else if err != nil {
			return list, err
		}
		list.Broadcasts, cueCount = append(list.Broadcasts, broadcast), cueCount+broadcast.CompressedCueCount
	}
	return list, nil
}

func (a *API) getBroadcast(request *http.Request, _ noBody) (admin.Broadcast, error) {
	recording, err := a.findRecording(request)
	if err != nil {
		return admin.Broadcast{}, err
	}
	return describeRecording(request.Context(), recording)
}

func (a *API) updateBroadcast(request *http.Request, patch admin.BroadcastPatch) (admin.Broadcast, error) {
	if patch.IsHeld == nil {
		return admin.Broadcast{}, newError(http.StatusBadRequest, "held is missing, expected true or false")
	}
	describe, err := selectDescriber(request.URL.Query())
	if err != nil {
		return admin.Broadcast{}, err
	}
	recording, err := a.findRecording(request)
	if err == nil {
		recording, err = recording.SetHold(request.Context(), *patch.IsHeld)
	}
	if err != nil {
		return admin.Broadcast{}, convertRefusal(err)
	}
	return describe(request.Context(), recording)
}

func (a *API) deleteBroadcast(request *http.Request, _ noBody) (noBody, error) {
	channel, err := a.findChannel(request)
	if err != nil {
		return noBody{}, err
	}
	recording, err := a.readRecording(request.Context(), channel, request.PathValue("id"))
	if damage, isDamaged := errors.AsType[*archive.DamagedRecordingError](err); isDamaged {
		return noBody{}, convertRefusal(a.deleteDamagedRecording(request.Context(), channel.Key, damage.ID))
	} else if err != nil {
		return noBody{}, err
	}
	// The request that marked the recording as deleted may have failed before it scheduled the removal of the objects.
	if err = recording.Delete(request.Context()); err == nil && recording.IsDeleted {
		err = newUnknownBroadcastError(channel.Key, request.PathValue("id"))
	}
	return noBody{}, convertRefusal(err)
}

// deleteDamagedRecording asks etcd whether the broadcast has ended.
func (a *API) deleteDamagedRecording(ctx context.Context, channelName string, id archive.RecordingID) error {
	state, err := a.readState(ctx, channelName)
	if err != nil {
		return err
	} else if state.Value.IsOpen() && state.Value.BroadcastID() == id.BroadcastID {
		return archive.ErrOpen
	}
	return a.Archive.DeleteDamagedRecording(ctx, id)
}

func convertRefusal(err error) error {
	if errors.Is(err, archive.ErrHeld) || errors.Is(err, archive.ErrOpen) || errors.Is(err, archive.ErrExpired) {
		return newError(http.StatusConflict, "%v", err)
	}
	return err
}

// selectDescriber returns describeRecording, or with cues=false a function that reads no cues.
func selectDescriber(query url.Values) (func(context.Context, *archive.Recording) (admin.Broadcast, error), error) {
	includesCues, err := parseBoolParameter("cues", cmp.Or(query.Get("cues"), "true"))
	if err != nil || *includesCues {
		return describeRecording, err
	}
	return func(_ context.Context, recording *archive.Recording) (admin.Broadcast, error) {
		return describeSummary(recording), nil
	}, nil
}

// describeSummary leaves out the cues.
func describeSummary(recording *archive.Recording) admin.Broadcast {
	broadcast := admin.Broadcast{
		ID: recording.ID.BroadcastID.String(), StartDate: recording.StartDate, Cues: []admin.Cue{}, Rungs: []string{},
		Usage:               describeUsage(recording.SumUsage()),
		MissingSegmentCount: recording.MissingSegmentCount, IsHeld: recording.IsHeld, IsExpired: recording.IsExpired,
	}
	if recording.IsEnded {
		broadcast.EndDate, broadcast.EndReason = &recording.EndDate, &recording.EndReason
	}
	for _, rung := range recording.Ladder {
		broadcast.Rungs = append(broadcast.Rungs, rung.Name)
	}
	return broadcast
}

func describeUsage(usage archive.Usage) admin.Usage {
	toSeconds := func(duration time.Duration) float64 {
		return float64(duration.Round(time.Millisecond).Milliseconds()) / 1000
	}
	described := admin.Usage{
		BroadcastSeconds: toSeconds(usage.Duration), ViewerSeconds: math.Round(usage.ViewerSeconds*1000) / 1000, PeakViewerCount: usage.PeakViewerCount,
		TranscodedSeconds: toSeconds(usage.TranscodedTime),
	}
	if usage.ReportedViewerSeconds > 0 {
		described.DealReach = new(usage.OnTimeViewerSeconds / usage.ReportedViewerSeconds)
	}
	return described
}
