package fanout

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/media"
	"vaselka/internal/media/mediatest"
)

func TestAbbreviatedCuesExpandToTheOriginal(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var previous []media.Cue
	for round := range 2000 {
		cues := slices.DeleteFunc(slices.Clone(previous), func(media.Cue) bool { return random.IntN(10) == 0 })
		for range random.IntN(3) {
			cues = slices.Insert(cues, random.IntN(len(cues)+1), media.Cue{ID: fmt.Sprint(random.IntN(8)), Revision: random.IntN(3)})
		}
		if len(cues) > 0 && random.IntN(2) == 0 {
			cues[random.IntN(len(cues))].Tracking.RequestIDs = []uint64{uint64(round)}
		}
		changed, runs := abbreviateCues(previous, cues)
		expanded, isValid := expandCues(previous, changed, runs)
		require.True(t, isValid)
		require.Equal(t, fmt.Sprint(cues), fmt.Sprint(expanded))
		previous = cues
	}
}

func FuzzExpandCues(f *testing.F) {
	f.Add(uint8(3), uint8(1), []byte{0, 0, 2, 3, 2, 1})
	f.Fuzz(func(t *testing.T, previousCount, changedCount uint8, data []byte) {
		var runs []cueRun
		for ; len(data) >= 3; data = data[3:] {
			runs = append(runs, cueRun{int(data[0]), int(data[1]), int(data[2])})
		}
		cues, _ := expandCues(make([]media.Cue, previousCount), make([]media.Cue, changedCount), runs)
		require.LessOrEqual(t, len(cues), int(previousCount)+int(changedCount))
	})
}

// sizeCountingLink sums the sizes of its messages.
type sizeCountingLink struct{ size int }

func (l *sizeCountingLink) send(sent message) { l.size += len(sent.encode()[0]) }

func (*sizeCountingLink) close() {}

func TestRunningCuesAreRepeatedOnlyForAnEarlierRelease(t *testing.T) {
	s := startCluster(t, 1, 0, 1, 1)
	var cues []media.Cue
	for index := range 24 {
		cues = append(cues, media.Cue{
			ID: fmt.Sprint("lot-", index), Revision: 1, StartDate: mediatest.StartDate, Duration: time.Hour, Attributes: []media.CueAttribute{{Name: "TITLE", Value: strings.Repeat("x", 400)}},
		})
	}
	writer := s.writer
	s.writer = nil // The test commits the records.
	publishRecords := func(count int) {
		for range count {
			record := s.log.AppendParts(1)
			record.Cues, s.commitTimes = cues, append(s.commitTimes, s.now)
			writer.tree.addRecords(writer.channel(), []*media.Record{record}, true)
		}
	}
	publishRecords(1)
	current, earlier := &sizeCountingLink{}, &sizeCountingLink{}
	writer.tree.subscribeChild(s.now, writer.channel(), current, subscriptionRequest{expandsCues: true}, 0)
	writer.tree.subscribeChild(s.now, writer.channel(), earlier, subscriptionRequest{}, 0)
	current.size, earlier.size = 0, 0
	publishRecords(10)
	require.Greater(t, earlier.size, 10*24*400)
	require.Less(t, current.size, 10*400)

	lastPosition := writer.channel().window.Last().Position
	s.writer = writer
	s.runFor(time.Second)
	s.requireEdgesCurrent()
	edge := s.nodes["edge-000"]
	for _, node := range []*simulatedNode{s.nodes[edge.parentName()], edge} {
		require.Equal(t, len(cues), node.receivedCueCount, "%s must receive each cue once", node.tree.self.Name)
		require.Len(t, node.channel().window.FindRecord(lastPosition).Cues, len(cues))
	}
}

func TestPushedRecordsOmitThePackagersState(t *testing.T) {
	const recordCount, stateSize = 10, 450
	s := startCluster(t, 1, 0, 1, 1)
	child := &sizeCountingLink{}
	s.writer.tree.subscribeChild(s.now, s.writer.channel(), child, subscriptionRequest{expandsCues: true}, 0)
	child.size = 0
	for range recordCount {
		record := s.log.AppendParts(1)
		record.ResumeState = make([]byte, stateSize)
		s.writer.tree.addRecords(s.writer.channel(), []*media.Record{record}, true)
		require.Len(t, record.ResumeState, stateSize, "the writer's own record must keep it")
	}
	require.Positive(t, child.size)
	require.Less(t, child.size, recordCount*stateSize)
}
