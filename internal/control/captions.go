package control

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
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

func (a *API) createCaption(request *http.Request, body admin.CreateCaptionRequest) (admin.Caption, error) {
	command, err := parseCaptionRequest(body)
	if err != nil {
		return admin.Caption{}, newError(http.StatusBadRequest, "%v", err)
	}
	request, cancel := withResponseDeadline(request)
	defer cancel()
	exchange := &captionExchange{cueExchange: cueExchange{API: a}}
	// A caption needs no read of etcd. The writer checks the channel's ID, and only ErrNotLive can mean that the cache is stale.
	channel, err := a.Channels.Cached(request.PathValue("name")), origin.ErrNotLive
	if a.state(channel).IsLive() {
		err = exchange.run(request.Context(), channel, command)
	}
	if errors.Is(err, origin.ErrNotLive) && !exchange.wasSent {
		if channel, err = a.findChannel(request); err == nil {
			err = exchange.run(request.Context(), channel, command)
		}
	}
	if err != nil {
		return admin.Caption{}, convertWriterRefusal(err, request.PathValue("name"))
	}
	accepted := exchange.accepted
	return admin.Caption{Text: accepted.Text, StartDate: accepted.StartDate.UTC(), EndDate: accepted.StartDate.Add(accepted.Duration).UTC(), Language: accepted.Language}, nil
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

// captionExchange sends one caption, through any number of writers of one broadcast. A caption is part of the media, so
// its commit confirms it, and etcd does not record it.
type captionExchange struct {
	cueExchange
	accepted *packager.CaptionCommand
}

func (e *captionExchange) run(ctx context.Context, channel channelEntry, command *packager.CaptionCommand) error {
	e.request = origin.CueRequest{Channel: channel.Key, ChannelID: channel.Value.ID, Caption: command}
	return e.repeatUntilRecorded(ctx, channel.Key, func(ctx context.Context) (stateCondition, error) { return nil, e.send(ctx) })
}

func (e *captionExchange) send(ctx context.Context) (err error) {
	entry := e.States.Cached(e.request.Channel)
	if !e.isLive(entry) { // The broadcast may have started a moment ago.
		if entry, err = e.readState(ctx, e.request.Channel); !entry.Value.IsOpen() {
			return cmp.Or(err, origin.ErrNotLive)
		}
	}
	writer, err := e.findWriter(entry.Value)
	if err != nil {
		return err
	}
	answer, err := e.Writers.SendCueRequest(ctx, writer, e.request)
	switch {
	case errors.Is(err, origin.ErrNotSent):
		return err
	case errors.Is(err, origin.ErrNotLive):
		return e.confirmNotLive(ctx)
	case errors.Is(err, origin.ErrUncommitted):
		err = errors.New(err.Error()) // A pending answer would lack the caption's dates.
	}
	// The command may have taken effect, so a repetition must not reach the next broadcast.
	e.request.BroadcastID, e.wasSent = cmp.Or(e.request.BroadcastID, answer.BroadcastID, entry.Value.BroadcastID()), true
	e.accepted = answer.Caption
	return err
}
