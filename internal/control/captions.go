package control

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"hash/fnv"
	"net/http"
	"strings"
	"time"

	"golang.org/x/text/language"

	"vaselka/internal/control/admin"
	"vaselka/internal/media"
	"vaselka/internal/origin"
	"vaselka/internal/origin/packager"
)

// maxCaptionWait bounds the time for which a caption with a request_id may have waited in this node. The writer forgets an ID after
// media.Retention, and would take a repetition that has waited beyond that for a new caption.
const maxCaptionWait = time.Second

func (a *API) createCaption(request *http.Request, body admin.CreateCaptionRequest) (admin.Caption, error) {
	command, err := parseCaptionRequest(body)
	if err != nil {
		return admin.Caption{}, newError(http.StatusBadRequest, "%v", err)
	}
	// A series of short stalls moves earliestTime back by seconds for every request, although the node reads between them.
	earliestTime, latestTime := a.boundArrival(request)
	if body.RequestID != "" && max(time.Since(latestTime), a.stalls.measureLongestSince(earliestTime, time.Now())) > maxCaptionWait {
		return admin.Caption{}, newError(http.StatusServiceUnavailable, "the request may have waited in this control node for %v, limit %v, and has had no effect",
			time.Since(earliestTime).Round(time.Millisecond), maxCaptionWait)
	}
	var answer origin.CueAnswer // The writer has awaited etcd.
	exchange := &writerExchange{API: a, request: origin.CueRequest{Caption: command}}
	err = exchange.runOnChannel(request, true, func(ctx context.Context) error {
		return a.repeatUntilRecorded(ctx, exchange.request.Channel, func(ctx context.Context) (_ stateCondition, err error) {
			answer, err = exchange.sendAttempt(ctx, func(*origin.CueRequest, media.TimelineID) {})
			return nil, err
		})
	})
	if err != nil {
		return admin.Caption{}, convertWriterRefusal(err, request.PathValue("name"))
	}
	if answer.IsCaptionPending {
		err = newPendingError("viewers get the caption, but etcd has not recorded it, so the loss of two stores or of its region can lose it")
	}
	accepted := answer.Caption
	return admin.Caption{
		Text: accepted.Text, StartDate: accepted.StartDate.UTC(), EndDate: accepted.StartDate.Add(accepted.Duration).UTC(),
		Language: accepted.Language, IsPending: answer.IsCaptionPending,
	}, err
}

func parseCaptionRequest(body admin.CreateCaptionRequest) (_ *packager.CaptionCommand, err error) {
	command := &packager.CaptionCommand{Caption: media.Caption{Text: media.NormalizeCaptionText(body.Text), Duration: admin.DefaultCaptionDuration}}
	if seconds := body.DurationSeconds; seconds != nil {
		if minSeconds, maxSeconds := media.MinCaptionDuration.Seconds(), media.MaxCaptionDuration.Seconds(); *seconds < minSeconds || *seconds > maxSeconds {
			return nil, fmt.Errorf("duration_seconds is %v, expected %v to %v", *seconds, minSeconds, maxSeconds)
		}
		command.Duration = time.Duration(*seconds * float64(time.Second)).Round(time.Millisecond)
	}
	if command.StartDate, err = parseStartDate(body.StartDate); err != nil {
		return nil, err
	}
	if body.Language != "" {
		tag, err := language.Raw.Parse(strings.TrimSpace(body.Language))
		if err != nil {
			return nil, fmt.Errorf(`language is %.40q, expected a BCP 47 tag such as "en" or "pt-BR"`, body.Language)
		}
		if tag.String() != media.UnknownLanguage {
			command.Language = tag.String()
		}
	}
	hash := fnv.New64a()
	fmt.Fprintf(hash, "%q %q %d %d", cmp.Or(body.RequestID, rand.Text()), command.Text, command.Duration, command.StartDate.UnixMilli())
	command.ID = hash.Sum64()
	return command, command.Validate()
}
