//go:build e2e

package harness

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/internal/cluster/status"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/control/admin"
	"vaselka/internal/media"
	"vaselka/internal/media/fmp4"
	"vaselka/internal/media/hls"
	"vaselka/internal/node/launcher"
	"vaselka/internal/transport/wait"
)

// ConfigureIngestNodes returns a cluster with one ingest node for each list of extra arguments.
func ConfigureIngestNodes(arguments ...[]string) launcher.Config {
	return launcher.Config{
		NodeCounts: map[topology.Role]int{topology.RoleIngest: len(arguments)},
		ConfigureNode: func(node *launcher.NodeConfig) {
			if node.Role == topology.RoleIngest {
				node.ExtraArguments, arguments = arguments[0], arguments[1:]
			}
		},
	}
}

// RecordedChannel is a channel whose parts of one rung are being recorded from an edge.
type RecordedChannel struct {
	IngestChannel
	Cluster *launcher.Cluster

	mutex sync.Mutex
	parts []RecordedPart
}

type RecordedPart struct {
	hls.Part
	Position   media.Position
	Segment    hls.Segment
	ListedTime time.Time
	// Frames is empty for a gap.
	Frames []media.Frame
	Format media.Format
}

func RecordChannel(t testing.TB, cluster *launcher.Cluster, name, rung string) *RecordedChannel {
	return RecordRung(t, cluster, CreateIngestChannel(t, cluster, name), rung)
}

// RecordRung records a channel that exists.
func RecordRung(t testing.TB, cluster *launcher.Cluster, channel IngestChannel, rung string) *RecordedChannel {
	s := &RecordedChannel{IngestChannel: channel, Cluster: cluster}
	var task sync.WaitGroup
	task.Go(func() {
		for wait.Sleep(t.Context(), 10*time.Millisecond) {
			s.recordNewParts(t.Context(), rung)
		}
	})
	t.Cleanup(task.Wait)
	return s
}

func (s *RecordedChannel) recordNewParts(ctx context.Context, rung string) {
	fetchResource := func(name string) []byte {
		body, _ := launcher.FetchBody(ctx, http.DefaultClient, s.PlaybackURL+name) // An empty body fails to parse.
		return body
	}
	var last media.Position
	name := rung + ".m3u8"
	if parts := s.ListParts(); len(parts) > 0 {
		last = parts[len(parts)-1].Position
		name += fmt.Sprintf("?_HLS_msn=%d&_HLS_part=%d", last.Sequence, last.Part+1)
	}
	playlist, err := hls.ParseMediaPlaylist(fetchResource(name))
	if err != nil {
		return
	}
	listedTime := time.Now()
	for _, segment := range playlist.Segments {
		for index, listed := range segment.Parts {
			part := RecordedPart{Part: listed, Position: media.Position{Sequence: segment.Sequence, Part: index}, Segment: segment, ListedTime: listedTime}
			if part.Position.Compare(last) <= 0 {
				continue
			}
			if reader, err := fmp4.NewReader(bytes.NewReader(append(fetchResource(segment.MapURI), fetchResource(part.URI)...))); err == nil {
				part.Frames, _ = reader.ReadFrames()
				part.Format = reader.Format()
			}
			if len(part.Frames) == 0 && !part.IsGap {
				return
			}
			s.mutex.Lock()
			s.parts = append(s.parts, part)
			s.mutex.Unlock()
		}
	}
}

func (s *RecordedChannel) ListParts() []RecordedPart {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.parts
}

// WaitForParts returns the next count parts.
func (s *RecordedChannel) WaitForParts(t testing.TB, count int) []RecordedPart {
	t.Helper()
	start := len(s.ListParts())
	WaitUntil(t, "parts of "+s.ChannelName, func() bool { return len(s.ListParts()) >= start+count })
	return s.ListParts()[start : start+count]
}

// FormatOutput returns ffmpeg's arguments for publishing to the named node with only the key.
func (s *RecordedChannel) FormatOutput(protocol, nodeName string) string {
	return fmt.Sprintf(map[string]string{
		"rtmp": " -f flv rtmp://%s/app/%s", "rtmps": " -f flv rtmps://%s/live/%s?clientConfigId=1",
		"srt": " -f mpegts srt://%s?streamid=%s", "mp4": MP4Options + "http://%s/%s",
	}[protocol], s.Cluster.FindNode(nodeName).IngestAddress, s.StreamKey)
}

// FetchHealth returns the channel's health, and the report of its host's stream.
func (s *RecordedChannel) FetchHealth(t testing.TB) (health admin.Health, input status.Ingest) {
	channel, err := s.Cluster.Admin.Channel(t.Context(), s.ChannelName)
	require.NoError(t, err)
	if len(channel.Tree) > 0 && channel.Tree[0].Ingest != nil {
		input = *channel.Tree[0].Ingest
	}
	return channel.Health, input
}

func (s *RecordedChannel) FindWriter(t testing.TB) *launcher.Node {
	channel, err := s.Cluster.Admin.Channel(t.Context(), s.ChannelName)
	require.NoError(t, err)
	return s.Cluster.FindNode(channel.Writer)
}

// FindLoss returns an error unless parts hold every frame of a stream with 30 frames/s, in one session.
func FindLoss(parts []RecordedPart) error {
	const maxFrameInterval = 40 * time.Millisecond
	previousTimes := map[int]int64{}
	for _, part := range parts {
		if len(part.Frames) == 0 || part.Segment.DiscontinuityCount != parts[0].Segment.DiscontinuityCount {
			return fmt.Errorf("part %v has %d frames and discontinuity sequence %d", part.Position, len(part.Frames), part.Segment.DiscontinuityCount)
		}
		for _, frame := range part.Frames {
			previousTime, hasPrevious := previousTimes[frame.Track]
			if interval := media.TicksToDuration(frame.DecodeTime - previousTime); hasPrevious && (interval <= 0 || interval > maxFrameInterval) {
				return fmt.Errorf("frames of track %d in part %v are %v apart", frame.Track, part.Position, interval)
			}
			previousTimes[frame.Track] = frame.DecodeTime
		}
	}
	return nil
}

func ListChildProcesses(t testing.TB, node *launcher.Node) procfs.Procs {
	processes, err := procfs.AllProcs()
	assert.NoError(t, err)
	return slices.DeleteFunc(processes, func(process procfs.Proc) bool {
		state, _ := process.Stat() // A process that has exited has no parent.
		return state.PPID != node.PID()
	})
}

// SignalTranscoders sends a signal to the child processes of an ingest node.
func SignalTranscoders(t testing.TB, node *launcher.Node, signal syscall.Signal) {
	children := ListChildProcesses(t, node)
	require.NotEmpty(t, children)
	for _, child := range children {
		require.NoError(t, syscall.Kill(child.PID, signal))
	}
}

// WaitForFirstParts returns the first four seconds of the broadcast.
func (s *RecordedChannel) WaitForFirstParts(t *testing.T) []RecordedPart {
	const count = 20
	WaitUntil(t, "parts of "+s.ChannelName, func() bool { return len(s.ListParts()) >= count })
	return s.ListParts()[:count]
}
