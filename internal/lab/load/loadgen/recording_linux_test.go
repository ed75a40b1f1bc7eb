//go:build !portable

package loadgen

import (
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/lab/load/httpclient"
	"vaselka/internal/transport/eventloop"
)

// timedExchange is the schedule, connection handler and first receiver of a loop that makes two requests.
type timedExchange struct {
	ignoredResponse
	network             network
	conn                httpclient.Conn
	afterSend           func()
	connectTime         time.Time
	packetTime, waitEnd time.Time
}

type ignoredResponse struct{ _ byte }

func (*ignoredResponse) HandleHeader(httpclient.Header) {}
func (*ignoredResponse) HandleBody([]byte)              {}
func (*ignoredResponse) HandleEnd(error)                {}

func (e *timedExchange) RunUntil(time.Time) {}
func (e *timedExchange) Timeout(now time.Time) time.Duration {
	return e.network.prepareIdlePoll(now, time.Minute)
}
func (e *timedExchange) HandleReadable()          {}
func (e *timedExchange) HandleDisconnected(error) { e.network.loop.Stop() }
func (e *timedExchange) HandleEnd(error)          { e.finish(true) }

func (e *timedExchange) HandleConnected() {
	e.connectTime = time.Now()
	e.conn.SendLater([]byte("/playlist"), e)
	e.conn.Send([]byte("/part"), new(ignoredResponse))
}

func (e *timedExchange) HandleSent(_, packetTime time.Time) {
	e.packetTime = packetTime
	e.network.loop.NewTimer(e.afterSend).Reset(time.Time{})
}

func (e *timedExchange) finish(isComplete bool) {
	if e.waitEnd.IsZero() {
		e.waitEnd = e.network.findWaitEnd(e.conn, isComplete)
	}
	e.network.loop.Stop()
}

func TestWireTimeCountsTheServersDelayAndNotTheLoops(t *testing.T) {
	t.Parallel()
	const early, late, never = 100 * time.Millisecond, 2 * time.Second, time.Hour
	for name, test := range map[string]struct {
		playlistDelay, partDelay   time.Duration
		isStalled, cancels, isLate bool
	}{
		"answered during a stall":                   {playlistDelay: early, partDelay: never, isStalled: true},
		"answered during a stall, before a part":    {playlistDelay: early, partDelay: late, isStalled: true},
		"answered during a stall, cancelled unread": {playlistDelay: early, partDelay: never, isStalled: true, cancels: true},
		"answered late during a stall":              {playlistDelay: late, partDelay: early, isStalled: true, isLate: true},
		"answered late, with a part":                {playlistDelay: late, partDelay: late, isLate: true},
		"never answered":                            {playlistDelay: never, partDelay: early, cancels: true, isLate: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			delays := map[string]time.Duration{"/playlist": test.playlistDelay, "/part": test.partDelay}
			var answerTime atomic.Pointer[time.Time]
			server := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
				select {
				case <-time.After(delays[request.URL.Path]):
					if request.URL.Path == "/playlist" {
						answerTime.Store(new(time.Now()))
					}
				case <-request.Context().Done():
				}
			}))
			server.Config.Protocols = new(http.Protocols)
			server.Config.Protocols.SetUnencryptedHTTP2(true)
			server.Start()
			defer server.Close()

			loop, err := eventloop.New()
			require.NoError(t, err)
			e := &timedExchange{network: network{loop: loop, usesHTTP2: true, hasRecordedSessions: true}}
			e.afterSend = func() {
				switch {
				case test.isStalled:
					if <-time.After(late + early); test.cancels {
						e.finish(false)
					}
				case test.cancels:
					loop.NewTimer(func() { e.finish(false) }).Reset(time.Now().Add(late))
				}
			}
			target, err := e.network.findTarget(server.URL)
			require.NoError(t, err)
			target.ReadsPacketTimes = true
			loop.SetSchedule(e)
			e.conn = httpclient.Dial(loop, target, e)
			require.NoError(t, loop.Run())

			require.NotZero(t, e.packetTime)
			require.NotZero(t, e.waitEnd)
			wireTime := e.waitEnd.Sub(e.packetTime)
			if answered := answerTime.Load(); answered != nil && !test.isLate {
				wireTime -= answered.Sub(e.connectTime) - test.playlistDelay // On a slow machine, the server really is later.
			}
			require.Equal(t, test.isLate, wireTime > late/2, "the wire time is %v", wireTime)
		})
	}
}
