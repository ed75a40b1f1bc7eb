package control

import (
	"context"
	"errors"
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/internal/origin"
	"vaselka/internal/origin/packager"
	"vaselka/internal/partlog"
	"vaselka/internal/transport/memnet"
)

// unconfirmedMember is an EtcdMember whose witnesses are down.
type unconfirmedMember struct{ EtcdMember }

func (unconfirmedMember) ConfirmChanges(ctx context.Context) error {
	<-ctx.Done()
	return errors.New("no witness has answered")
}

func TestRefusalOfARepetitionLeavesTheOutcomeOpen(t *testing.T) {
	t.Parallel()
	for _, refusal := range []error{origin.ErrNotLive, packager.ErrCueNotRunning, packager.ErrCueConflict, packager.ErrTooManyCaptions} {
		memnet.RunTest(t, func(t *testing.T) {
			f, state := newCueFixture(t, nil)
			for pattern, body := range map[string]string{
				"PATCH /v1/channels/shop/cues/lot": `{"attributes":{"price":"10"}}`, "POST /v1/channels/shop/cues": `{"id":"lot"}`,
				"DELETE /v1/channels/shop/cues/lot": "", "POST /v1/channels/shop/captions": `{"text":"Sold"}`,
			} {
				for _, firstErr := range []error{origin.ErrNotSent, origin.ErrUncommitted, errors.New("the reply was lost")} {
					f.writeState(t, state)
					nextErr := firstErr
					f.Writers = cueWriter{f, func(origin.CueRequest) (_ origin.CueAnswer, err error) {
						if err, nextErr = nextErr, refusal; errors.Is(err, origin.ErrNotLive) {
							ended := state
							ended.Phase = partlog.PhaseEnded
							f.writeState(t, ended)
						}
						return origin.CueAnswer{}, err
					}}
					statusCode := f.sendRequest(pattern, "Bearer "+testToken, body).Code
					assert.Equal(t, errors.Is(firstErr, origin.ErrNotSent), statusCode/100 == 4, "%s has status %d after %q and %q", pattern, statusCode, firstErr, refusal)
				}
			}
		})
	}
}

func TestCaptionNeedsNoWitness(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		f, _ := newCueFixture(t, func(request origin.CueRequest) (origin.CueAnswer, error) {
			return origin.CueAnswer{Caption: request.Caption}, nil
		})
		f.EtcdMember = unconfirmedMember{}
		f.etcd.Stop()
		require.Equal(t, http.StatusCreated, f.sendRequest("POST /v1/channels/shop/captions", "Bearer "+testToken, `{"text":"Sold"}`).Code)
	})
}

func TestUsedCueIDOfACachedBroadcastDoesNotApplyToTheNextOne(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		f, _ := newCueFixture(t, acceptCue)
		startCue := func() int {
			return f.sendRequest("POST /v1/channels/shop/cues", "Bearer "+testToken, `{"id":"deal"}`).Code
		}
		require.Equal(t, http.StatusCreated, startCue())
		waitUntil(t, func() bool { return len(f.UsedCueIDs.ListCached()) == 1 })
		f.etcd.Stop()
		f.Writers = cueWriter{f, func(request origin.CueRequest) (origin.CueAnswer, error) { // It writes broadcast 8.
			if request.BroadcastID == 7 {
				return origin.CueAnswer{}, origin.ErrNotLive
			}
			return origin.CueAnswer{BroadcastID: 8}, packager.ErrCueConflict
		}}
		require.Equal(t, http.StatusServiceUnavailable, startCue())
	})
}

func TestRepetitionOfAnUpdateWithASequenceIsTheSameRequest(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		var commands []packager.CueCommand
		f, _ := newCueFixture(t, func(request origin.CueRequest) (origin.CueAnswer, error) {
			commands = append(commands, *request.Command)
			return acceptCue(request)
		})
		for _, body := range []string{
			`{"sequence":5,"attributes":{"price":"1","bidder":"ann"}}`, `{"attributes":{"bidder":"ann","price":"1"},"sequence":5}`,
			`{"sequence":5,"attributes":{"price":"2","bidder":"ann"}}`,
		} {
			require.Equal(t, http.StatusOK, f.sendRequest("PATCH /v1/channels/shop/cues/lot", "Bearer "+testToken, body).Code)
		}
		assert.EqualValues(t, 5, commands[0].Sequence)
		assert.Equal(t, commands[0].RequestID, commands[1].RequestID)
		assert.NotEqual(t, commands[0].RequestID, commands[2].RequestID)
		for _, sequence := range []string{"0", "-1", "1.5", `"1"`, "1e30"} {
			response := f.sendRequest("PATCH /v1/channels/shop/cues/lot", "Bearer "+testToken, `{"sequence":`+sequence+`}`)
			assert.Equal(t, http.StatusBadRequest, response.Code, sequence)
			assert.Contains(t, response.Body.String(), "sequence")
		}
	})
}
