package partlog

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/media"
)

func TestNumberOfAnEarlierReleaseDoesNotLowerTheFloor(t *testing.T) {
	for limit, expected := range map[uint64]Numbering{
		7: {DiscontinuityLimit: 4800}, 9600: {DiscontinuityLimit: 9600}, 32_000_000: {DiscontinuityLimit: 4800, Epoch: 1},
	} {
		floor := MergeIntoFloor(State{Numbering: Numbering{DiscontinuityLimit: 4800}}, State{Numbering: Numbering{DiscontinuityLimit: limit}})
		require.Equal(t, expected, floor.Numbering, "limit %d", limit)
	}
}

// numberingModel applies the transitions of one etcd after another to a few channel names, and plays their viewers.
type numberingModel struct {
	*testing.T
	random *rand.Rand
	now    time.Time
	floor  State
	states [3]State
	// channelIDs are the same in every backup.
	channelIDs [3]uint64
	backups    []modelBackup
	// newest holds the newest record that each URL has shown.
	newest map[modelURL]media.Header
	last   [3]*media.Header
}

type modelBackup struct {
	Numbering
	time time.Time
}

type modelURL struct {
	channelIndex int
	streamID     media.StreamID
}

// startTimeline starts a broadcast, or follows the loss of a timeline, and shows its first record and a later one.
func (m *numberingModel) startTimeline(index int) {
	previous := m.states[index]
	if previous.Generation == 0 {
		previous = m.floor
		previous.Generation++
	} else if previous.IsOpen() {
		previous, _ = previous.closeWithoutReports()
	}
	state := previous.startTimeline(m.channelIDs[index], media.TimelineID(m.random.Uint64()), m.now).openGeneration([]Member{{Name: "a"}, {Name: "b"}}, "", nil)
	isLow := previous.findDiscontinuityLimit() < maxInheritedDiscontinuityCount
	if previous.ChannelID == state.ChannelID && (previous.IsOpen() || isLow) {
		require.Equal(m, previous.Epoch, state.Epoch, "players follow a channel into its next timeline")
	}
	header := media.Header{Timeline: state.Timeline, Position: media.Position{Sequence: state.FirstSequence}, DiscontinuityCount: state.FirstDiscontinuityCount}
	m.showRecord(index, header)
	segmentCount := []uint64{10, 200_000}[m.random.IntN(2)]
	header.Index, header.Sequence, header.DiscontinuityCount = 1, header.Sequence+segmentCount, header.DiscontinuityCount+m.random.Uint64N(segmentCount)
	state.SequenceLimit = header.Sequence + sequenceReserve
	m.showRecord(index, header)
	m.states[index], m.last[index] = state.recordCommit(&header), &header
}

func (m *numberingModel) showRecord(index int, header media.Header) {
	url := modelURL{index, header.Timeline.GetStreamID()}
	require.Greater(m, header.Sequence, m.newest[url].Sequence)
	require.GreaterOrEqual(m, header.DiscontinuityCount, m.newest[url].DiscontinuityCount)
	m.newest[url] = header
}

func (m *numberingModel) runStep() {
	m.now = m.now.Add(time.Duration(m.random.Int64N(int64(time.Hour))))
	index := m.random.IntN(len(m.states))
	switch state, choice := &m.states[index], m.random.IntN(20); {
	case choice < 8:
		m.startTimeline(index)
	case choice < 12 && state.IsOpen():
		end := *m.last[index]
		end.Kind, end.Index, end.Sequence = media.KindEnd, end.Index+1, end.Sequence+1
		*state, m.last[index] = state.closeAt(&end, nil), &end
	case choice < 15 && state.IsEnded():
		*state = state.release(m.last[index], "")
	case choice < 17 && !state.HasWriter():
		m.floor, *state = MergeIntoFloor(m.floor, *state), State{}
	case choice == 17:
		limits := m.floor
		for _, state := range m.states {
			limits = MergeIntoFloor(limits, state)
		}
		m.backups = append(m.backups, modelBackup{limits.Numbering, m.now})
	case choice == 18 && len(m.backups) > 0: // A recovery on empty disks, from any backup.
		backup := m.backups[m.random.IntN(len(m.backups))]
		m.floor, m.states = RestoreFloor(State{}, backup.Numbering, backup.time, m.now, m.random.Uint32()), [3]State{}
	}
}

func TestNoStreamShowsALowerNumber(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		model := numberingModel{
			T: t, random: random, now: sequenceEpoch.AddDate(1, 0, 0), newest: map[modelURL]media.Header{},
			channelIDs: [3]uint64{random.Uint64(), random.Uint64(), random.Uint64()},
		}
		for range 200 {
			model.runStep()
		}
	}
}

func TestRestoredChannelGetsANewStreamUnderAnExistingState(t *testing.T) {
	original := State{}.startTimeline(1, 1, sequenceEpoch)
	other, _ := State{}.startTimeline(2, 1, sequenceEpoch).ApplyRestoredFloor(RestoreFloor(State{}, original.Numbering, sequenceEpoch, sequenceEpoch, 7))
	continued := other.startTimeline(2, 2, sequenceEpoch)
	require.Equal(t, other.Timeline.GetStreamID(), continued.Timeline.GetStreamID())
	require.NotEqual(t, original.Timeline.GetStreamID(), continued.release(nil, "").startTimeline(1, 3, sequenceEpoch).Timeline.GetStreamID())
}

func TestNextBroadcastHasAHigherDiscontinuityCountHoweverLateItStarts(t *testing.T) {
	live := State{}.startTimeline(1, 1, sequenceEpoch.AddDate(1, 0, 0)).openGeneration([]Member{{Name: "a"}, {Name: "b"}}, "", nil)
	for count := range uint64(4) {
		end := &media.Header{Kind: media.KindEnd, Index: 9, Position: media.Position{Sequence: live.FirstSequence + 9}, DiscontinuityCount: count}
		expired := live.closeAt(end, nil).changeBroadcast(playlistsUnlisted{}).release(end, "")
		require.Equal(t, PhaseExpired, expired.Phase)
		for name, previous := range map[string]State{"expired": expired, "reclaimed": MergeIntoFloor(State{}, expired)} {
			next := previous.startTimeline(1, 2, sequenceEpoch.AddDate(1, 0, 1))
			require.Greater(t, next.FirstDiscontinuityCount, count, name)
			require.False(t, (&media.Header{DiscontinuityCount: next.FirstDiscontinuityCount}).FollowsLostTimeline(), name)
		}
	}
}
