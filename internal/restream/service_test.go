package restream

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/status"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/delivery/fanout"
	"vaselka/internal/ingest/rtmp"
	"vaselka/internal/media"
	"vaselka/internal/media/avc"
	"vaselka/internal/media/fmp4"
	"vaselka/internal/transport/memnet"
	"vaselka/internal/transport/wait"
)

const (
	testChannelID = 7
	partTicks     = media.Timescale / 5
	windowLength  = 90
)

var testLadder = media.Ladder{
	{Name: "72p", Width: 128, Height: 72, Bitrate: 100_000, Codecs: "avc1.42c033,mp4a.40.2", IsTranscoded: true},
	{Name: "144p", Width: 256, Height: 144, Bitrate: 300_000, Codecs: "avc1.42c033,mp4a.40.2", IsTranscoded: true},
}

// testSession is one connection to a target. Its fields are guarded by testRelay.mutex.
type testSession struct {
	pictures []media.Frame
	// sps is that of the first picture.
	sps      []byte
	isClosed bool
}

// testRelay has a service, a channel whose parts each have one picture, and RTMP servers that differ in their stream names.
type testRelay struct {
	t       *testing.T
	service *Service
	format  media.Format
	next    media.Header
	// isSubstitute gives the higher rung the lower one's pictures.
	isSubstitute bool
	assigned     metadata.ChannelOutputs

	mutex         sync.Mutex
	view          fanout.View
	onChange      func(fanout.View)
	demandedRungs media.RungSet
	// etcdLossTime is zero while the relay reaches etcd.
	etcdLossTime time.Time
	hasSuccessor bool
	sessions     map[string][]*testSession
	// readDelays has the time that a server takes for each frame.
	readDelays map[string]time.Duration
}

func runRelay(t *testing.T, test func(*testRelay)) {
	memnet.RunTest(t, func(t *testing.T) {
		r := &testRelay{t: t, format: avc.BuildPlaceholderFormat(testLadder), sessions: map[string][]*testSession{}, readDelays: map[string]time.Duration{}}
		r.next = media.Header{Timeline: 1, Position: media.Position{Sequence: 100}, MediaTime: 1e9, Ladder: testLadder, InitID: 1}
		r.view = fanout.View{
			ChannelID: testChannelID, FetchPayload: func(media.RungSet, media.Position) {},
			SelectRungs: func(_, demanded media.RungSet) { r.update(func() { r.demandedRungs = demanded }) },
		}
		r.service = NewService(t.Context(), Config{
			Self: topology.Node{Name: "relay"}, ConfirmAssignments: func(context.Context) {}, Logger: slog.New(slog.DiscardHandler),
			GetAssignmentTime: func() time.Time { return cmp.Or(r.etcdLossTime, time.Now()) }, // changeView holds the mutex.
			HasSuccessor:      func(string) bool { return r.hasSuccessor },
			Watch: func(_ string, onChange func(fanout.View)) func() {
				r.changeView(func(*fanout.View) { r.onChange = onChange })
				return func() {}
			},
			Dialer: Dialer{
				Guard: Guard{LookupAddresses: func(context.Context, string, string) ([]netip.Addr, error) {
					return []netip.Addr{netip.MustParseAddr("203.0.113.7")}, nil
				}},
				DialTCP: func(context.Context, netip.AddrPort) (net.Conn, error) { return r.acceptConnection(), nil },
			},
		})
		test(r)
	})
}

func (r *testRelay) update(change func()) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	change()
}

func (r *testRelay) changeView(change func(*fanout.View)) {
	r.update(func() {
		if change(&r.view); r.onChange != nil {
			r.onChange(r.view)
		}
	})
}

// acceptConnection returns a socket whose writes block until the server reads. Its answers are buffered.
func (r *testRelay) acceptConnection() net.Conn {
	client, server := net.Pipe()
	answers := make(chan []byte, 100)
	go func() {
		for answer := range answers {
			_, _ = server.Write(answer)
		}
	}()
	go func() {
		defer close(answers)
		defer server.Close()
		conn, err := rtmp.Accept(bufferedSocket{server, answers})
		if err != nil {
			return
		}
		if conn.Path == "app/wrong-SECRET" {
			conn.Refuse(rtmp.StatusBadName, conn.Path)
			time.Sleep(time.Millisecond)
			return
		}
		session := new(testSession)
		r.update(func() { r.sessions[conn.Path] = append(r.sessions[conn.Path], session) })
		defer r.update(func() { session.isClosed = true })
		for err = conn.StartPublish(); err == nil; {
			var frames []media.Frame
			var delay time.Duration
			frames, err = conn.ReadFrames()
			r.update(func() {
				if delay = r.readDelays[conn.Path]; len(frames) > 0 && frames[0].Track != media.AudioTrack {
					if session.pictures = append(session.pictures, frames[0]); session.sps == nil {
						session.sps = conn.Format().Video[0].SPS
					}
				}
			})
			wait.Sleep(r.t.Context(), delay)
		}
	}()
	return client
}

type bufferedSocket struct {
	net.Conn
	writes chan<- []byte
}

func (s bufferedSocket) Write(data []byte) (int, error) {
	s.writes <- slices.Clone(data)
	return len(data), nil
}

func (r *testRelay) assignOutputs(names ...string) {
	next := metadata.ChannelOutputs{ChannelID: testChannelID, Relay: metadata.Process{Name: "relay"}}
	for _, name := range names {
		next.Outputs = append(next.Outputs, metadata.Output{ID: name, URL: "rtmp://target.test/app/" + name})
	}
	r.service.SetOutputs("shop", r.assigned, next)
	r.assigned = next
}

func (r *testRelay) publishRecord(kind media.Kind) {
	record := &media.Record{Header: r.next}
	record.Kind, record.Duration, record.EndsSegment = kind, partTicks, record.Part == 4
	if kind == media.KindGap {
		record.Duration = media.Timescale
	}
	for index := range r.format.Video {
		if r.isSubstitute {
			index = 0
		}
		if record.Part == 0 {
			section, err := fmp4.BuildInitSection(&r.format.Video[index], r.format.AudioConfig)
			require.NoError(r.t, err)
			record.InitSections = append(record.InitSections, section)
		}
		if kind != media.KindPart {
			continue
		}
		picture := media.Frame{DecodeTime: record.MediaTime, Duration: partTicks, IsKeyframe: record.Part == 0}
		unitType := map[bool]byte{true: 0x65, false: 0x41}[picture.IsKeyframe]
		picture.Data = avc.AppendUnits(nil, fmt.Appendf([]byte{unitType}, "%v", record.Position))
		chunks, size := (&fmp4.Fragment{Video: []media.Frame{picture}, Audio: []media.Frame{{DecodeTime: record.MediaTime, Duration: partTicks, Data: []byte("sound")}}}).AppendSlices(nil)
		record.Payload, record.Parts = append(record.Payload, slices.Concat(chunks...)...), append(record.Parts, media.RungPart{Size: size, IsIndependent: picture.IsKeyframe})
	}
	r.next.Index, r.next.Position, r.next.MediaTime = record.Index+1, record.NextPosition(), record.MediaTime+record.Duration
	r.changeView(func(view *fanout.View) {
		view.Window = append(slices.Clone(view.Window[max(len(view.Window)-windowLength, 0):]), record)
		view.ConfirmedAt = time.Now()
	})
	time.Sleep(media.TicksToDuration(record.Duration))
}

func (r *testRelay) broadcastSeconds(count int) {
	for range 5 * count {
		r.publishRecord(media.KindPart)
	}
}

// getOnlySession fails if the target has had a reconnection.
func (r *testRelay) getOnlySession(name string) testSession {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	require.Len(r.t, r.sessions["app/"+name], 1)
	return *r.sessions["app/"+name][0]
}

func (r *testRelay) getHealth(name string) status.Output {
	var report status.Report
	r.service.FillReport(&report)
	return report.Outputs[status.FormatOutputKey("shop", name)]
}

func (s testSession) getLastLabel() string {
	units := avc.SplitUnits(s.pictures[len(s.pictures)-1].Data, avc.LengthSize)
	return string(units[len(units)-1][1:])
}

func TestOneConnectionCarriesGapsAndNewTimelinesWithoutAJump(t *testing.T) {
	runRelay(t, func(r *testRelay) {
		r.assignOutputs("first")
		r.broadcastSeconds(3)
		r.assignOutputs("first", "second")
		r.publishRecord(media.KindGap)
		r.broadcastSeconds(1)
		r.publishRecord(media.KindPart)
		r.next.Timeline, r.next.Index, r.next.Position, r.next.MediaTime = 2, 0, media.Position{Sequence: 5000}, 0
		r.broadcastSeconds(2)
		r.assignOutputs("first")
		r.broadcastSeconds(1)
		require.True(t, r.getOnlySession("second").isClosed)
		r.update(func() { require.EqualValues(t, 0b10, r.demandedRungs) })
		r.publishRecord(media.KindEnd)
		time.Sleep(finishTimeout)

		session := r.getOnlySession("first")
		require.True(t, session.isClosed)
		require.Equal(t, status.OutputIdle, r.getHealth("first").State)
		require.Len(t, session.pictures, 7*5+1+2*5)
		require.Equal(t, "5002.4", session.getLastLabel())
		for index, picture := range session.pictures[1:] {
			require.Contains(t, []int64{partTicks, partTicks / 2}, picture.DecodeTime-session.pictures[index].DecodeTime)
		}
		r.assignOutputs()
		time.Sleep(time.Second)
		r.update(func() { require.Zero(t, r.demandedRungs) })
	})
}

func TestSlowTargetSkipsToAKeyframeAndDelaysNoOther(t *testing.T) {
	runRelay(t, func(r *testRelay) {
		r.readDelays["app/slow"], r.readDelays["app/stuck"] = 300*time.Millisecond, time.Hour
		r.assignOutputs("slow", "stuck", "fast")
		for range 40 {
			r.broadcastSeconds(1)
			require.Equal(t, fmt.Sprint(r.next.Sequence-1, ".4"), r.getOnlySession("fast").getLastLabel())
			require.LessOrEqual(t, r.getHealth("slow").LagSeconds, maxLag.Seconds()+1)
		}
		require.Equal(t, status.OutputLive, r.getHealth("fast").State)
		require.Equal(t, status.OutputSlow, r.getHealth("slow").State)
		require.Contains(t, r.getHealth("stuck").Error, "timeout")
		r.update(func() { clear(r.readDelays) })
		r.broadcastSeconds(10)
		require.Equal(t, status.OutputLive, r.getHealth("slow").State)
		session := r.getOnlySession("slow")
		require.Equal(t, r.getOnlySession("fast").getLastLabel(), session.getLastLabel())
		require.Less(t, len(session.pictures), 40*5)
		for index, picture := range session.pictures[1:] {
			previous, label := testSession{pictures: session.pictures[:index+1]}.getLastLabel(), testSession{pictures: session.pictures[:index+2]}.getLastLabel()
			require.True(t, picture.IsKeyframe || label[:3] == previous[:3] && label[4] == previous[4]+1, "%s follows %s", label, previous)
		}
	})
}

func TestSuspensionDropsWhatALaggingTargetHasNotRead(t *testing.T) {
	runRelay(t, func(r *testRelay) {
		r.readDelays["app/slow"] = 300 * time.Millisecond
		r.assignOutputs("slow")
		r.broadcastSeconds(8)
		pictureCount := len(r.getOnlySession("slow").pictures)
		r.changeView(func(view *fanout.View) { view.IsTakenDown = true })
		r.broadcastSeconds(5)
		session := r.getOnlySession("slow")
		require.True(t, session.isClosed)
		require.LessOrEqual(t, len(session.pictures), pictureCount+1)
		require.Equal(t, status.OutputIdle, r.getHealth("slow").State)
	})
}

func TestRelayWithoutEtcdStopsOnlyIfTheWriterHasIt(t *testing.T) {
	runRelay(t, func(r *testRelay) {
		setWriterLacksEtcd := func(lacksEtcd bool) { r.changeView(func(view *fanout.View) { view.WriterLacksEtcd = lacksEtcd }) }
		r.assignOutputs("first")
		r.broadcastSeconds(2)
		r.update(func() { r.etcdLossTime = time.Now() })
		r.broadcastSeconds(4)
		setWriterLacksEtcd(true)
		r.broadcastSeconds(60)
		require.False(t, r.getOnlySession("first").isClosed, "etcd has no quorum")

		setWriterLacksEtcd(false)
		r.broadcastSeconds(1)
		require.True(t, r.getOnlySession("first").isClosed, "only the relay lacks etcd")
		setWriterLacksEtcd(true)
		r.broadcastSeconds(30)
		require.True(t, r.getOnlySession("first").isClosed)

		r.update(func() { r.etcdLossTime = time.Time{} })
		r.broadcastSeconds(2)
		require.Equal(t, status.OutputLive, r.getHealth("first").State)
	})
}

func TestRelayWithoutEtcdYieldsToItsSuccessorAlsoIfTheWriterLacksEtcd(t *testing.T) {
	runRelay(t, func(r *testRelay) {
		r.assignOutputs("first")
		r.broadcastSeconds(2)
		r.changeView(func(view *fanout.View) { r.etcdLossTime, view.WriterLacksEtcd = time.Now(), true })
		r.broadcastSeconds(7)
		require.False(t, r.getOnlySession("first").isClosed)
		for _, hasSuccessor := range []bool{true, false} { // The output is deleted at the successor.
			r.update(func() { r.hasSuccessor = hasSuccessor })
			r.broadcastSeconds(3)
			require.True(t, r.getOnlySession("first").isClosed)
		}
	})
}

func TestOutputSendsNoOtherChannelOfItsName(t *testing.T) {
	runRelay(t, func(r *testRelay) {
		r.view.ChannelID++
		r.assignOutputs("first")
		r.broadcastSeconds(3)
		r.update(func() { require.Empty(t, r.sessions) })
	})
}

func TestRefusalIsReportedWithoutTheKey(t *testing.T) {
	runRelay(t, func(r *testRelay) {
		r.assignOutputs("wrong-SECRET")
		r.broadcastSeconds(3)
		require.Equal(t, status.Output{State: status.OutputFailing, Error: "the RTMP server answered NetStream.Publish.BadName"}, r.getHealth("wrong-SECRET"))
	})
}

func TestRetriesDoNotBackOffWhileATargetMayHoldTheFailedRelaysConnection(t *testing.T) {
	runRelay(t, func(r *testRelay) {
		const refusalDuration = 5 * time.Second
		r.broadcastSeconds(1)
		moveTime := time.Now()
		r.service.Dialer.DialTCP = func(context.Context, netip.AddrPort) (net.Conn, error) {
			if time.Since(moveTime) < refusalDuration {
				return nil, net.ErrClosed
			}
			return r.acceptConnection(), nil
		}
		r.assigned.Relay.Name = "failed"
		r.assignOutputs("first")
		r.broadcastSeconds(6)
		require.NotEmpty(t, r.getOnlySession("first").pictures)
	})
}

func TestConnectionStartsOnceTheTranscoderEncodesItsRung(t *testing.T) {
	runRelay(t, func(r *testRelay) {
		r.isSubstitute = true
		r.assignOutputs("first")
		r.broadcastSeconds(2)
		r.isSubstitute, r.next.InitID = false, 2
		r.broadcastSeconds(2)
		session := r.getOnlySession("first")
		require.Equal(t, r.format.Video[1].SPS, session.sps)
		require.Len(t, session.pictures, 2*5)
	})
}

func TestKnownIssueRelayAndWriterWithoutEtcdKeepSendingAnOutput(t *testing.T) {
	runRelay(t, func(r *testRelay) {
		r.assignOutputs("first")
		r.broadcastSeconds(2)
		// The output is deleted now, of which neither node hears.
		r.changeView(func(view *fanout.View) { r.etcdLossTime, view.WriterLacksEtcd = time.Now(), true })
		r.broadcastSeconds(30)
		require.False(t, r.getOnlySession("first").isClosed)
	})
	if !t.Failed() {
		t.Skip("expected failure of SECURITY-603: the relay cannot tell its partition from an outage of etcd")
	}
}

func TestKnownIssueMoveOfAnOutputLosesPictures(t *testing.T) {
	var lostCount int
	runRelay(t, func(r *testRelay) {
		r.assignOutputs("main")
		r.broadcastSeconds(3)
		r.assignOutputs() // No relay sends until a control node has noticed the failure.
		r.broadcastSeconds(3)
		r.assignOutputs("main")
		r.broadcastSeconds(3)
		r.update(func() {
			sessions := r.sessions["app/main"]
			require.Len(r.t, sessions, 2)
			lostCount = len(r.view.Window) - len(sessions[0].pictures) - len(sessions[1].pictures)
		})
	})
	require.GreaterOrEqual(t, lostCount, 10, "LOSS-613 has disappeared")
	t.Skipf("expected failure of LOSS-613: the target lacks %d pictures", lostCount)
}
