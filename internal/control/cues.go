package control

import (
	"cmp"
	"errors"
	"fmt"
	"hash/fnv"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"vaselka/internal/control/admin"
	"vaselka/internal/media"
	"vaselka/internal/origin"
	"vaselka/internal/origin/packager"
)

// cueRefusalStatusCodes gives the answer to each refusal of a writer.
var cueRefusalStatusCodes = map[error]int{
	packager.ErrCueDateRange:      http.StatusBadRequest,
	packager.ErrCueConflict:       http.StatusConflict,
	packager.ErrCueNotRunning:     http.StatusNotFound,
	packager.ErrTooManyCues:       http.StatusTooManyRequests,
	packager.ErrCueOrderUnknown:   http.StatusServiceUnavailable,
	packager.ErrCueOutcomeUnknown: http.StatusServiceUnavailable,
	packager.ErrCueChangeDelayed:  http.StatusServiceUnavailable,
	packager.ErrCaptionDateRange:  http.StatusBadRequest,
	packager.ErrCaptionConflict:   http.StatusConflict,
	packager.ErrTooManyCaptions:   http.StatusTooManyRequests,
}

// convertWriterRefusal gives a writer's refusal its status code, and returns any other error as it is.
func convertWriterRefusal(err error, channelName string) error {
	if errors.Is(err, origin.ErrNotLive) {
		return newError(http.StatusConflict, "channel %q is not broadcasting", channelName)
	}
	for cause, statusCode := range cueRefusalStatusCodes {
		if errors.Is(err, cause) {
			return newError(statusCode, "%v", err)
		}
	}
	return err
}

// parseStartDate returns the zero time for the empty text.
func parseStartDate(text string) (time.Time, error) {
	if text == "" {
		return time.Time{}, nil
	}
	date, err := time.Parse(time.RFC3339, strings.ToUpper(text))
	if err != nil || date.UTC().Year() <= 1 || date.UTC().Year() > 9999 {
		return time.Time{}, fmt.Errorf(`start_date is %.80q, expected an RFC 3339 date such as "2027-01-07T18:15:59.5Z"`, text)
	}
	return date.UTC().Truncate(time.Millisecond), nil
}

func (a *API) listCues(request *http.Request, _ noBody) (admin.CueList, error) {
	cues, err := a.sendCueRequest(request, nil)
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
	startDate, err := parseStartDate(body.StartDate)
	if err != nil {
		return admin.Cue{}, newError(http.StatusBadRequest, "%v", err)
	}
	return a.changeCue(request, &packager.CueCommand{Cue: media.Cue{ID: body.ID, StartDate: startDate, Attributes: convertAttributes(body.Attributes)}})
}

func (a *API) updateCue(request *http.Request, body admin.UpdateCueRequest) (admin.Cue, error) {
	command := &packager.CueCommand{Action: packager.CueUpdate, Cue: media.Cue{ID: request.PathValue("id"), Attributes: convertAttributes(body.Attributes)}}
	if body.Sequence != nil {
		if *body.Sequence < 1 {
			return admin.Cue{}, newError(http.StatusBadRequest, "sequence is %d, expected at least 1", *body.Sequence)
		}
		hash := fnv.New64a() // A client's repetition is the same request, through any control node.
		fmt.Fprintf(hash, "%q %d %q", command.ID, *body.Sequence, command.Attributes)
		command.Sequence, command.RequestID = uint64(*body.Sequence), hash.Sum64()
	}
	return a.changeCue(request, command)
}

func (a *API) endCue(request *http.Request) error {
	reason := cmp.Or(request.URL.Query().Get("reason"), media.CueSoldOut)
	_, err := a.changeCue(request, &packager.CueCommand{Action: packager.CueEnd, Cue: media.Cue{ID: request.PathValue("id"), EndReason: reason}})
	return err
}

func (a *API) changeCue(request *http.Request, command *packager.CueCommand) (admin.Cue, error) {
	command.RequestID = cmp.Or(command.RequestID, rand.Uint64())
	if err := command.Validate(); err != nil {
		return admin.Cue{}, newError(http.StatusBadRequest, "%v", err)
	}
	cues, err := a.sendCueRequest(request, command)
	if len(cues) == 0 || err != nil && !admin.IsPending(err) {
		return admin.Cue{}, convertWriterRefusal(err, request.PathValue("name"))
	}
	described := describeCue(cues[0])
	described.IsPending = err != nil
	return described, err
}

// convertAttributes returns attributes as playlists list them, so that two spellings of one cue are equal.
func convertAttributes(attributes admin.CueAttributes) (converted []media.CueAttribute) {
	for name, value := range attributes {
		name = strings.ToUpper(strings.ReplaceAll(name, "_", "-"))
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
