package control

import (
	"context"
	"errors"
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/internal/cluster/topology"
	"vaselka/internal/control/admin"
	"vaselka/internal/media"
	"vaselka/internal/origin"
	"vaselka/internal/origin/packager"
	"vaselka/internal/partlog"
	"vaselka/internal/transport/memnet"
)

// cueWriter answers the requests for cues in place of a fixture.
type cueWriter struct {
	Writers
	answerRequest func(origin.CueRequest) (origin.CueAnswer, error)
}

func (w cueWriter) SendCueRequest(_ context.Context, _ topology.Node, request origin.CueRequest) (origin.CueAnswer, error) {
	return w.answerRequest(request)
}

// newCueFixture returns a fixture whose channel "shop" has the live broadcast 7.
func newCueFixture(t *testing.T, answerRequest func(origin.CueRequest) (origin.CueAnswer, error)) (*fixture, partlog.State) {
	f := newFixture(t)
	f.Writers = cueWriter{f, answerRequest}
	f.startBroadcast(t)
	state := f.States.Cached("shop").Value
	state.Timeline, state.ID = 7, 7
	f.writeState(t, state)
	return f, state
}

func acceptCue(request origin.CueRequest) (origin.CueAnswer, error) {
	return origin.CueAnswer{Cues: []media.Cue{request.Command.Cue}}, nil
}

func TestRefusalIsFinalOnlyOnceEtcdHasItsCause(t *testing.T) {
	t.Parallel()
	position := media.Position{Sequence: 5}
	for name, test := range map[string]struct {
		refusal     error
		recordCause func(*partlog.State)
		statusCodes [2]int
	}{
		"ended cue":       {packager.ErrCueNotRunning, func(state *partlog.State) { state.EventPosition = position }, [2]int{202, 404}},
		"ended broadcast": {origin.ErrNotLive, func(state *partlog.State) { state.Phase = partlog.PhaseEnded }, [2]int{503, 409}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			memnet.RunTest(t, func(t *testing.T) {
				f, state := newCueFixture(t, func(origin.CueRequest) (origin.CueAnswer, error) {
					return origin.CueAnswer{Timeline: 7, EventPosition: position}, test.refusal
				})
				require.Equal(t, test.statusCodes[0], f.sendRequest("DELETE /v1/channels/shop/cues/deal", "Bearer "+testToken, "").Code)
				test.recordCause(&state)
				f.writeState(t, state)
				assertStatus(t, test.statusCodes[1], f.client.EndCue(t.Context(), "shop", "deal", media.CueSoldOut))
			})
		})
	}
}

func TestRepeatedCommandNamesItsRequestChannelAndBroadcast(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		var requests []origin.CueRequest
		var requestIDs []uint64
		f, state := newCueFixture(t, func(request origin.CueRequest) (origin.CueAnswer, error) {
			if requests, requestIDs = append(requests, request), append(requestIDs, request.Command.RequestID); len(requests) == 1 {
				return origin.CueAnswer{}, errors.New("the reply was lost")
			}
			return acceptCue(request)
		})
		f.CueLimits = append(f.CueLimits, func(channelName string) error { return errors.New(channelName + " is full") })
		for range 2 {
			_, err := f.client.UpdateCue(t.Context(), "shop", "deal", admin.CueAttributes{"price": "15"})
			require.NoError(t, err)
		}
		assert.Equal(t, requestIDs[0], requestIDs[1])
		assert.NotEqual(t, requestIDs[0], requestIDs[2])
		assert.Equal(t, []any{state.ChannelID, state.Timeline, "shop is full"}, []any{requests[1].ChannelID, requests[1].BroadcastID, requests[1].ExceededLimit})
	})
}

func TestCueIDIsUsedUntilItsBroadcastEnds(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		var isIDUsed bool
		f, state := newCueFixture(t, func(request origin.CueRequest) (origin.CueAnswer, error) {
			isIDUsed = request.Command.IsIDUsed
			return acceptCue(request)
		})
		startCue := func(expectedKeyCount int) bool {
			_, err := f.client.CreateCue(t.Context(), "shop", admin.CreateCueRequest{ID: "a/b"})
			require.NoError(t, err)
			waitUntil(t, func() bool { return len(f.UsedCueIDs.ListCached()) == expectedKeyCount })
			require.NoError(t, f.deleteEndedCueIDs(t.Context()))
			return isIDUsed
		}
		require.False(t, startCue(1))
		state.Timeline = 8
		f.writeState(t, state)
		require.True(t, startCue(1))
		state.ID = 8
		f.writeState(t, state)
		require.False(t, startCue(2))
		waitUntil(t, func() bool { return len(f.UsedCueIDs.ListCached()) == 1 })
	})
}

func TestCueRequestsKeepTheirTextOrAreRefused(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		f, _ := newCueFixture(t, acceptCue)
		for _, test := range []struct {
			pattern, body string
			statusCode    int
			expected      string
		}{
			{"POST /v1/channels/shop/cues", `{"id":"a","attributes":{"large":"3","x_large":"0"}}`, 201, `{"large":"3","x_large":"0"}`},
			{"POST /v1/channels/shop/cues", `{"id":"a","attributes":{"title":"Caf` + "\xe9" + `"}}`, 400, "invalid UTF-8"},
			{"POST /v1/channels/shop/cues", `{"id":"a","start_date":"9999-12-31T23:59:59-01:00"}`, 400, "start_date is"},
			{"PATCH /v1/channels/shop/cues/a", `{"attributes":{"duration":""}}`, 200, `"id":"a"`},
			{"PATCH /v1/channels/shop/cues/%2F", `{}`, 200, `"id":"/"`},
			{"DELETE /v1/channels/shop/cues/%2F", ``, 204, ``},
		} {
			response := f.sendRequest(test.pattern, "Bearer "+testToken, test.body)
			assert.Equal(t, test.statusCode, response.Code, "%s %s", test.pattern, test.body)
			assert.Contains(t, response.Body.String(), test.expected)
		}
		_, err := f.client.UpdateCue(t.Context(), "shop", "a", admin.CueAttributes{"title": "Caf\xe9"})
		assert.ErrorContains(t, err, "expected UTF-8")
	})
}

func TestStaleCacheDoesNotDenyALiveBroadcast(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		for _, firstErr := range []error{origin.ErrNotSent, origin.ErrNotLive} {
			f, state := newCueFixture(t, nil)
			f.Writers = cueWriter{f, func(request origin.CueRequest) (origin.CueAnswer, error) {
				if state.Timeline == 7 {
					state.Timeline, state.ID = 8, 8
					f.writeState(t, state)
					return origin.CueAnswer{}, firstErr
				}
				if request.BroadcastID == 7 {
					return origin.CueAnswer{}, origin.ErrNotLive
				}
				return acceptCue(request)
			}}
			assert.Equal(t, http.StatusNoContent, f.sendRequest("DELETE /v1/channels/shop/cues/deal", "Bearer "+testToken, "").Code, firstErr)
		}
	})
}

func TestLimitIsFinalOnlyIfNoEarlierAttemptMayTakeEffect(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		for firstErr, statusCode := range map[error]int{origin.ErrNotSent: 429, errors.New("the reply was lost"): 503} {
			nextErr := firstErr
			f, _ := newCueFixture(t, func(origin.CueRequest) (_ origin.CueAnswer, err error) {
				err, nextErr = nextErr, packager.ErrTooManyCues
				return origin.CueAnswer{}, err
			})
			assert.Equal(t, statusCode, f.sendRequest("POST /v1/channels/shop/cues", "Bearer "+testToken, `{"id":"deal"}`).Code, firstErr)
		}
	})
}
