package control

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"vaselka/internal/cluster/topology"
	"vaselka/internal/control/admin"
	"vaselka/internal/media"
	"vaselka/internal/origin"
	"vaselka/internal/origin/packager"
	"vaselka/internal/transport/wait"
)

// cueRefusalStatusCodes gives the answer to each refusal of a writer.
var cueRefusalStatusCodes = map[error]int{
	packager.ErrCueConflict:   http.StatusConflict,
	packager.ErrCueNotRunning: http.StatusNotFound,
	packager.ErrTooManyCues:   http.StatusTooManyRequests,
}

func (a *API) listCues(request *http.Request, _ noBody) (admin.CueList, error) {
	cues, err := a.sendCueCommand(request, nil)
	list := admin.CueList{Cues: make([]admin.Cue, len(cues))}
	for index, cue := range cues {
		list.Cues[index] = describeCue(cue)
	}
	if errors.Is(err, origin.ErrNotLive) {
		return list, nil
	}
	return list, err
}

func (a *API) createCue(request *http.Request, body admin.CreateCueRequest) (admin.Cue, error) {
	if body.ID == "." || body.ID == ".." {
		return admin.Cue{}, newError(http.StatusBadRequest, "cue ID is %q, which a URL path cannot name", body.ID)
	}
	return a.changeCue(request, packager.CueStart, media.Cue{ID: body.ID, Attributes: convertAttributes(body.Attributes)})
}

func (a *API) updateCue(request *http.Request, body admin.UpdateCueRequest) (admin.Cue, error) {
	return a.changeCue(request, packager.CueUpdate, media.Cue{ID: request.PathValue("id"), Attributes: convertAttributes(body.Attributes)})
}

func (a *API) endCue(request *http.Request) error {
	reason := cmp.Or(request.URL.Query().Get("reason"), media.CueSoldOut)
	_, err := a.changeCue(request, packager.CueEnd, media.Cue{ID: request.PathValue("id"), EndReason: reason})
	return err
}

func (a *API) changeCue(request *http.Request, action packager.CueAction, cue media.Cue) (admin.Cue, error) {
	command, channelName := &packager.CueCommand{Action: action, Cue: cue}, request.PathValue("name")
	if err := command.Validate(); err != nil {
		return admin.Cue{}, newError(http.StatusBadRequest, "%v", err)
	}
	cues, err := a.sendCueCommand(request, command)
	if errors.Is(err, origin.ErrNotLive) {
		return admin.Cue{}, newError(http.StatusConflict, "channel %q is not broadcasting", channelName)
	}
	for cause, statusCode := range cueRefusalStatusCodes {
		if errors.Is(err, cause) {
			return admin.Cue{}, newError(statusCode, "%v", err)
		}
	}
	if err != nil {
		return admin.Cue{}, err
	}
	a.waitForSummary(request.Context(), channelName, cues[0])
	return describeCue(cues[0]), nil
}

func (a *API) sendCueCommand(request *http.Request, command *packager.CueCommand) (cues []media.Cue, err error) {
	channel, err := a.findChannel(request)
	if err != nil {
		return nil, err
	}
	err = a.callWriter(request.Context(), channel.Key, func(ctx context.Context, writer topology.Node) (err error) {
		cues, err = a.Writers.RunCueCommand(ctx, writer, channel.Key, command)
		return err
	})
	return cues, err
}

// waitForSummary delays an answer until etcd holds the committed cue too, so that the cue survives the loss of all
// stores. Cues must work while etcd is down, so a timeout is no error.
func (a *API) waitForSummary(ctx context.Context, channelName string, cue media.Cue) {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	for a.States.IsCurrent() && !slices.ContainsFunc(a.States.Cached(channelName).Value.Cues, cue.HasSameState) {
		if !wait.Sleep(ctx, writerRetryDelay/5) {
			return
		}
	}
}

// convertAttributes returns attributes as playlists list them, so that two spellings of one cue are equal.
func convertAttributes(attributes admin.CueAttributes) (converted []media.CueAttribute) {
	for name, value := range attributes {
		name = strings.TrimPrefix(strings.ToUpper(strings.ReplaceAll(name, "_", "-")), "X-")
		if duration, err := media.ParseCueDuration(value); name == media.CueDurationName && err == nil {
			value = strconv.FormatFloat(float64(duration.Milliseconds())/1000, 'f', -1, 64)
		}
		converted = append(converted, media.CueAttribute{Name: name, Value: value})
	}
	slices.SortFunc(converted, func(a, b media.CueAttribute) int { return cmp.Compare(a.Name, b.Name) })
	return converted
}

func describeCue(cue media.Cue) admin.Cue {
	described := admin.Cue{
		ID: cue.ID, Revision: cue.Revision, StartDate: cue.FirstStartDate().UTC(),
		EndDate: cue.EffectiveEndDate().UTC(), EndReason: cue.EndReason, Attributes: admin.CueAttributes{},
	}
	if cue.Revision > 1 {
		described.UpdateDate = cue.StartDate.UTC()
	}
	for _, attribute := range cue.Attributes {
		described.Attributes[strings.ToLower(strings.ReplaceAll(attribute.Name, "-", "_"))] = attribute.Value
	}
	return described
}
