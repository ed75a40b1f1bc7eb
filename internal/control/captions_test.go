package control

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/internal/control/admin"
	"vaselka/internal/origin"
	"vaselka/internal/origin/packager"
	"vaselka/internal/transport/memnet"
)

func TestCaptionRequestsAreCheckedAndNormalized(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		f, _ := newCueFixture(t, func(request origin.CueRequest) (origin.CueAnswer, error) {
			refusals := map[string]error{"many": packager.ErrTooManyCaptions, "far": packager.ErrCaptionDateRange, "other": packager.ErrCaptionConflict}
			return origin.CueAnswer{Caption: request.Caption}, refusals[request.Caption.Text]
		})
		for _, test := range []struct {
			body       string
			statusCode int
			answer     string
		}{
			{`{"text": " a \r\n\r\nb\r", "language": "PT_br"}`, http.StatusCreated, `"a\nb"`},
			{`{"text": "a", "language": "PT_br"}`, http.StatusCreated, `"pt-BR"`},
			{`{"text": "a", "start_date": "2027-01-07T19:00:00+01:00", "duration_seconds": 1.5}`, http.StatusCreated, `"2027-01-07T18:00:01.5Z"`},
			{`{"text": " \n"}`, http.StatusBadRequest, "text has 0 bytes, expected 1 to 512"},
			{fmt.Sprintf(`{"text": %q}`, strings.Repeat("é", 257)), http.StatusBadRequest, "text has 514 bytes"},
			{`{"text": "a\u0000"}`, http.StatusBadRequest, "without control characters"},
			{`{"text": "a", "duration_seconds": 0}`, http.StatusBadRequest, "duration_seconds is 0, expected 0.2 to 30"},
			{`{"text": "a", "duration_seconds": 1e300}`, http.StatusBadRequest, "duration_seconds is 1e+300"},
			{`{"text": "a", "duration_seconds": "3s"}`, http.StatusBadRequest, "expected a number"},
			{`{"text": "a", "language": "en\",URI=\"x"}`, http.StatusBadRequest, "expected a BCP 47 tag"},
			{`{"text": "a", "start_date": "noon"}`, http.StatusBadRequest, "expected an RFC 3339 date"},
			{`{"text": "far"}`, http.StatusBadRequest, "out of range"},
			{`{"text": "other"}`, http.StatusConflict, "conflict"},
			{`{"text": "many"}`, http.StatusTooManyRequests, "too many captions"},
		} {
			response := f.sendRequest("POST /v1/channels/shop/captions", "Bearer "+testToken, test.body)
			assert.Equal(t, test.statusCode, response.Code, test.body)
			assert.Contains(t, response.Body.String(), test.answer)
		}
		_, err := f.client.CreateCaption(t.Context(), "absent", admin.CreateCaptionRequest{Text: "a"})
		assertStatus(t, http.StatusNotFound, err)
	})
}

func TestRepeatedCaptionKeepsItsIDAndBroadcast(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		var requests []origin.CueRequest
		f, _ := newCueFixture(t, func(request origin.CueRequest) (origin.CueAnswer, error) {
			if requests = append(requests, request); len(requests) == 1 {
				return origin.CueAnswer{}, errors.New("the connection is lost")
			} else if request.Caption.Text == "uncommitted" {
				return origin.CueAnswer{}, origin.ErrUncommitted
			}
			return origin.CueAnswer{Caption: request.Caption}, nil
		})
		for _, requestID := range []string{"", "", "line-1", "line-1"} {
			_, err := f.client.CreateCaption(t.Context(), "shop", admin.CreateCaptionRequest{Text: "Yes", RequestID: requestID})
			require.NoError(t, err)
		}
		require.EqualValues(t, 7, requests[1].BroadcastID)
		for index, isRepetition := range []bool{true, false, false, true} {
			require.Equal(t, isRepetition, requests[index].Caption.ID == requests[index+1].Caption.ID, "request %d", index+1)
		}
		require.Equal(t, http.StatusServiceUnavailable, f.sendRequest("POST /v1/channels/shop/captions", "Bearer "+testToken, `{"text": "uncommitted"}`).Code)
	})
}

func TestCaptionThatMayBeARepetitionIsNotSentAfterALongStall(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		stallDuration      time.Duration
		stallCount         int
		requestID          string
		expectedStatusCode int
	}{
		"a long stall":      {7 * time.Second, 1, "line-1", http.StatusServiceUnavailable},
		"a short stall":     {900 * time.Millisecond, 1, "line-1", http.StatusCreated},
		"many short stalls": {75 * time.Millisecond, 40, "line-1", http.StatusCreated},
		"no request_id":     {7 * time.Second, 1, "", http.StatusCreated},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			memnet.RunTest(t, func(t *testing.T) {
				isSent := false
				f, _ := newCueFixture(t, func(request origin.CueRequest) (origin.CueAnswer, error) {
					isSent = true
					return origin.CueAnswer{Caption: request.Caption}, nil
				})
				for count := test.stallCount; count > 0; count-- {
					f.stalls.addCheck(time.Now().Add(-time.Duration(count) * test.stallDuration))
				}
				response := f.sendRequest("POST /v1/channels/shop/captions", "Bearer "+testToken, fmt.Sprintf(`{"text": "Sold", "request_id": %q}`, test.requestID))
				require.Equal(t, test.expectedStatusCode, response.Code, response.Body.String())
				require.Equal(t, test.expectedStatusCode == http.StatusCreated, isSent)
			})
		})
	}
}
