package main

import (
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestCueSendsItsStartDate(t *testing.T) {
	bodies := make(chan map[string]any, 1)
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		var body map[string]any
		assert.Equal(t, "/v1/channels/shop/cues", request.URL.Path)
		assert.NoError(t, json.NewDecoder(request.Body).Decode(&body))
		bodies <- body
		_, _ = io.WriteString(response, "{}")
	}))
	defer server.Close()
	t.Setenv("VASELKA_ADMIN_TOKEN", "x")
	t.Setenv("VASELKA_ADMIN_URL", server.URL)

	require.NoError(t, runCommandLine(t, "channel cue shop deal --start-date 2027-01-07T18:16:00.25+08:00"))
	assert.Equal(t, "2027-01-07T18:16:00.25+08:00", (<-bodies)["start_date"])

	require.NoError(t, runCommandLine(t, "channel cue shop deal"))
	assert.NotContains(t, <-bodies, "start_date")
}
