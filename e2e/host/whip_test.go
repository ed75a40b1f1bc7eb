//go:build e2e

package host

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
)

// testWHIPRequests follows RFC 9725 section 4 with a sender that never connects.
func testWHIPRequests(t *testing.T, current *harness.RecordedChannel) {
	node := current.Cluster.FindNode("ingest-1")
	baseURL, offer := "http://"+node.IngestAddress, harness.ReadTextFile(t, harness.ChromiumOfferPath)
	sendRequest := func(method, url, body string, expectedStatus int, expectedText string, fields ...string) http.Header {
		t.Helper()
		request, err := http.NewRequestWithContext(t.Context(), method, url, strings.NewReader(body))
		require.NoError(t, err)
		for _, field := range fields {
			name, value, _ := strings.Cut(field, ": ")
			request.Header.Set(name, value)
		}
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		defer response.Body.Close()
		text, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		require.Equal(t, expectedStatus, response.StatusCode, "%s", text)
		assert.Contains(t, string(text), expectedText)
		assert.Equal(t, "*", response.Header.Get("Access-Control-Allow-Origin"))
		return response.Header
	}
	const sdpType, fragmentType = "Content-Type: application/sdp", "Content-Type: application/trickle-ice-sdpfrag"
	endpoint, key := baseURL+"/whip", "Authorization: Bearer "+current.StreamKey
	assert.Contains(t, sendRequest("OPTIONS", endpoint, "", 200, "").Get("Access-Control-Allow-Headers"), "Authorization")
	sendRequest("GET", endpoint, "", 204, "")
	sendRequest("DELETE", endpoint, "", 405, "", key)
	sendRequest("POST", endpoint, offer, 415, "expected application/sdp", key)
	sendRequest("POST", endpoint, offer, 403, "unauthorized", sdpType)
	sendRequest("POST", endpoint+"?channel=other", offer, 404, "unknown_channel", sdpType, key)
	sendRequest("POST", endpoint, "v=1", 400, "not SDP", sdpType, key)
	sendRequest("POST", endpoint, strings.Repeat(offer, 20), 400, "exceeds 65536 bytes", sdpType, key)
	sendRequest("POST", "http://"+current.Cluster.FindNode("origin-1").IngestAddress+"/whip", offer, 503, "does not transcode", sdpType, key)

	header := sendRequest("POST", endpoint, offer, 201, "a=ice-lite", sdpType, key)
	session, firstTag := baseURL+header.Get("Location"), "If-Match: "+header.Get("ETag")
	const candidate, restart = "a=candidate:1 1 udp 1 127.0.0.1 9 typ host\r\n", "a=ice-ufrag:next\r\n"
	sendRequest("PATCH", session, candidate, 428, "", fragmentType, key)
	sendRequest("PATCH", session, candidate, 204, "", fragmentType, key, firstTag)
	sendRequest("PATCH", session, restart, 200, "a=ice-pwd:", fragmentType, key, "If-Match: *")
	sendRequest("PATCH", session, candidate, 412, "", fragmentType, key, firstTag)

	waitForHostCount := func(count string) {
		harness.WaitUntil(t, count+" hosts", func() bool {
			_, metrics := harness.FetchURL(t, node.URL+"/metrics")
			return strings.Contains(metrics, "\nvaselka_ingest_hosts "+count+"\n")
		})
	}
	sendRequest("DELETE", session, "", 403, "unauthorized")
	waitForHostCount("1")
	sendRequest("DELETE", session, "", 200, "", key)
	sendRequest("DELETE", session, "", 404, "", key)
	waitForHostCount("0")
}
