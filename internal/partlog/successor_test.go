package partlog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"vaselka/internal/media"
)

func TestSuccessorOfADeletedChannelHasAHigherDiscontinuityCount(t *testing.T) {
	released := State{ChannelID: 1, Numbering: Numbering{DiscontinuityLimit: 2}}
	assert.Greater(t, released.startTimeline(2, 1, time.Unix(1_800_000_000, 0)).FirstDiscontinuityCount, released.DiscontinuityLimit)
}

func TestSuccessorWithTheSameIDHasAHigherDiscontinuityCount(t *testing.T) {
	now := time.Unix(1_800_000_000, 0)
	live := State{}.startTimeline(1, 1, now)
	end := &media.Header{Kind: media.KindEnd, Position: media.Position{Sequence: live.FirstSequence + 9}, DiscontinuityCount: 2}
	next := live.release(end, "").startTimeline(1, 2, now)
	assert.Greater(t, next.FirstDiscontinuityCount, end.DiscontinuityCount)
	assert.False(t, (&media.Header{DiscontinuityCount: next.FirstDiscontinuityCount}).FollowsLostTimeline())
}

func TestUnlistedPredecessorIsNotServedOnceTheNextBroadcastMayBeLive(t *testing.T) {
	state := State{Predecessor: &State{Broadcast: Broadcast{Phase: PhaseUnlisted}}}
	writer := &Writer{channel: &channel{state: state}, predecessorEnd: &media.Header{Kind: media.KindEnd}}
	assert.True(t, writer.canAnswerBarriers())
	writer.lastAppended = &media.Header{}
	assert.False(t, writer.canAnswerBarriers())
	writer.lastAppended, writer.channel.state.Phase = nil, PhaseLive
	assert.False(t, writer.canAnswerBarriers(), "after a takeover")
	writer.lastCommitted = &media.Header{}
	assert.True(t, writer.canAnswerBarriers())
}
