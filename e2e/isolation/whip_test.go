//go:build e2e

package isolation

import (
	"context"
	"io"
	"net"
	"net/http"
	"regexp"
	"strings"
	"sync"
	"testing"

	"github.com/pion/stun/v4"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"vaselka/e2e/harness"
	"vaselka/internal/lab/load/browser/hostpage"
)

//ci:extended the bystanders may not stall
//ci:cores 4
func TestIsolationFromWHIPHosts(t *testing.T) {
	cluster := startIsolation(t, harness.ConfigureIngestNodes([]string{"--max-channel-mbps=4"}))
	bystander := harness.RecordHostedChannel(t, cluster.Cluster, "seller")
	page, err := hostpage.Open(t.Context(), bystander.FormatHostURL(), harness.WriteCameraFile(t, harness.SmallCameraInput))
	require.NoError(t, err)
	t.Cleanup(page.Close)
	require.NoError(t, page.GoLive(t.Context()))
	bystander.WaitForParts(t, 5)

	checks, records := openWHIPOffender(t, cluster, "checks"), openWHIPOffender(t, cluster, "records")
	start := len(bystander.ListParts())
	cluster.requireNoHarm(t, func(ctx context.Context) {
		const dtlsHandshakeRecord = "\x16\xfe\xfd\x00\x00\x00\x00\x00\x00\x00\x01\x00\x01\x00"
		var senders sync.WaitGroup
		senders.Go(func() { checks.repeatPacket(ctx, checks.check) })
		senders.Go(func() { records.repeatPacket(ctx, []byte(dtlsHandshakeRecord)) })
		senders.Wait()
	})
	for _, offender := range []whipOffender{checks, records} {
		_, report := harness.FetchURL(t, offender.sessionURL+"/report")
		assert.Contains(t, report, "limit of 4 Mbit/s")
	}
	bystander.WaitForParts(t, 1)
	harness.RequireNoMarkedLoss(t, bystander.ListParts()[start:])
}

// whipOffender is a host with a valid key and a session, who sends no media.
type whipOffender struct {
	sessionURL string
	socket     net.Conn
	// check is an authentic connectivity check.
	check []byte
}

func openWHIPOffender(t *testing.T, cluster *isolation, channel string) whipOffender {
	baseURL := "http://" + cluster.FindNode("ingest-1").IngestAddress
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, baseURL+"/whip", strings.NewReader(harness.ReadTextFile(t, harness.ChromiumOfferPath)))
	require.NoError(t, err)
	request.Header = http.Header{"Content-Type": {"application/sdp"}, "Authorization": {"Bearer " + harness.CreateIngestChannel(t, cluster.Cluster, channel).StreamKey}}
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	answer, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	fields := regexp.MustCompile(`a=ice-ufrag:(\S+)\s+a=ice-pwd:(\S+)\s+a=candidate:\d+ 1 udp \d+ 127.0.0.1 (\d+)`).FindStringSubmatch(string(answer))
	require.NotNil(t, fields, "%s", answer)
	socket, err := net.Dial("udp", "127.0.0.1:"+fields[3])
	require.NoError(t, err)
	t.Cleanup(func() { _ = socket.Close() })
	check := stun.MustBuild(stun.BindingRequest, stun.TransactionID, stun.NewUsername(fields[1]+":host"), stun.NewShortTermIntegrity(fields[2]))
	return whipOffender{sessionURL: baseURL + response.Header.Get("Location"), socket: socket, check: check.Raw}
}

// repeatPacket sends one connectivity check, and then data 10,000 times a second until ctx ends.
func (o whipOffender) repeatPacket(ctx context.Context, data []byte) {
	const batchSize = 50
	_, _ = o.socket.Write(o.check) // The session's report shows whether the packets arrived.
	for batches := rate.NewLimiter(10_000/batchSize, 10); batches.Wait(ctx) == nil; {
		for range batchSize {
			_, _ = o.socket.Write(data)
		}
	}
}
