//go:build e2e

package sessions

import (
	"bytes"
	"fmt"
	"io"
	"net"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/control/admin"
)

// unansweredUpload is a second host's connection to ingest-1, which was opened during a show while no origin answered.
type unansweredUpload struct {
	*harness.RecordedChannel
	conn net.Conn
	// unsent is the rest of the request's body.
	unsent []byte
}

// startUnansweredUpload pauses all origins, and sends the upload's init section.
func startUnansweredUpload(t *testing.T) *unansweredUpload {
	const input = "-f lavfi -i testsrc2=size=128x72:rate=30" + harness.VideoOptions + " -g 30 -b:v 50k"
	body := harness.PipeThroughFFmpeg(t, input+" -t 3 -f mp4 -movflags empty_moov+default_base_moof+skip_trailer -frag_duration 200000 -", nil)
	u := &unansweredUpload{RecordedChannel: harness.RecordChannel(t, harness.StartCluster(t, harness.ConfigureIngestNodes(nil, nil)), "shop", "72p"), unsent: body}
	u.UpdateSettings(t, admin.SettingsPatch{IsPassThrough: new(true)})
	harness.StartFFmpeg(t, "-re "+input+u.FormatOutput("rtmp", "ingest-2"))
	u.WaitForParts(t, 5)

	var err error
	u.conn, err = net.Dial("tcp", u.Cluster.FindNode("ingest-1").IngestAddress)
	require.NoError(t, err)
	t.Cleanup(func() { _ = u.conn.Close() })
	u.signalOrigins(t, syscall.SIGSTOP)
	_, err = fmt.Fprintf(u.conn, "PUT /app/%s HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n", u.StreamKey, len(body))
	require.NoError(t, err)
	u.sendBytes(t, bytes.Index(body, []byte("moof"))-4)
	time.Sleep(1500 * time.Millisecond) // The ingest node's first request for the channel's newest end times out.
	return u
}

func (u *unansweredUpload) signalOrigins(t *testing.T, signal syscall.Signal) {
	for _, node := range u.Cluster.ListNodes(topology.RoleOrigin) {
		require.NoError(t, node.Signal(signal))
	}
}

func (u *unansweredUpload) sendBytes(t *testing.T, count int) {
	_, err := u.conn.Write(u.unsent[:count])
	require.NoError(t, err)
	u.unsent = u.unsent[count:]
}

func (u *unansweredUpload) readResponse(t *testing.T) string {
	require.NoError(t, u.conn.SetReadDeadline(time.Now().Add(harness.WaitTimeout)))
	response, _ := io.ReadAll(u.conn) // A reset may follow a refusal.
	return string(response)
}

func TestConnectionFromAnOutageOfTheOriginsDoesNotReopenAShow(t *testing.T) {
	t.Parallel()
	upload := startUnansweredUpload(t)
	upload.signalOrigins(t, syscall.SIGCONT)
	time.Sleep(3 * time.Second)
	upload.sendBytes(t, 1) // This restarts the connection's silence timeout.
	upload.EndBroadcast(t)
	upload.sendBytes(t, len(upload.unsent))
	response := upload.readResponse(t)
	require.NotContains(t, response, "200 OK")
	harness.WaitUntil(t, "the state ended after the response "+response, func() bool { return upload.FetchState(t) == "ended" })
}
