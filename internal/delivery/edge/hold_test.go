package edge

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/transport/eventloop"
	"vaselka/internal/transport/httpserver"
)

const nextPartPath = playlistPath + "?_HLS_msn=107&_HLS_part=2"

// stall passes duration without a tick, and then runs one.
func (f *fixture) stall(duration time.Duration) {
	time.Sleep(duration)
	f.confirm()
	f.advance(httpserver.TickInterval)
}

// saturate lets the mean utilization of a worker that reports no spare time settle.
func (f *fixture) saturate() { f.advanceConfirmed(3 * time.Second) }

func (f *fixture) stallRepeatedly() {
	for range 8 {
		f.advance(5 * httpserver.TickInterval)
		f.stall(60 * time.Millisecond)
	}
}

func TestStarvedWorkerAnswersInTimeDespiteLongStall(t *testing.T) {
	const longStall = 480 * time.Millisecond
	for _, expected := range []*httpserver.Response{notReadyResponse, busyResponse} {
		for offset := time.Duration(0); offset < eventloop.DefaultBudget; offset += httpserver.TickInterval {
			runFixture(t, Config{}, func(f *fixture) {
				if expected == busyResponse {
					f.saturate()
				}
				f.stallRepeatedly()
				arrival, stream := time.Now(), f.get(nextPartPath)
				for !stream.isEnded {
					if time.Since(arrival) >= offset {
						f.stall(longStall)
					} else {
						f.advance(httpserver.TickInterval)
					}
				}
				f.requireResponse(stream, expected)
				require.LessOrEqual(t, time.Since(arrival), httpserver.AnswerBound, "stall at %v", offset)
			})
		}
	}
}

func TestStarvationShortensHoldOfEarlierBlockingRequests(t *testing.T) {
	runFixture(t, Config{}, func(f *fixture) {
		f.saturate()
		f.stall(60 * time.Millisecond)
		f.stall(60 * time.Millisecond)
		blocking, part := f.get(nextPartPath), f.get(mediaPath+"107.2.m4s")
		f.stall(100 * time.Millisecond)
		f.requireResponse(blocking, busyResponse)
		f.advanceConfirmed(mediaHold - 200*time.Millisecond)
		f.requireHeld(part)
	})
}

func TestStarvedWorkerReportsNoSpareCapacityAndRecovers(t *testing.T) {
	runFixture(t, Config{}, func(f *fixture) {
		f.joinViewers(4)
		f.stallRepeatedly()
		require.Equal(t, minBlockingHold, f.shard.stalls.blockingHold())
		require.Equal(t, minSchedulerBudget, f.budget)
		require.Less(t, f.budget, eventloop.StarvedBudget)
		require.Equal(t, 3, f.report().ViewerCapacity)
		f.joinViewers(1)

		f.advance(5 * time.Second)
		require.False(t, f.shard.isStarved.Load())
		require.Greater(t, f.report().ViewerCapacity, 100)
		require.GreaterOrEqual(t, f.shard.stalls.blockingHold(), 300*time.Millisecond)
	})
}

func TestIsolatedPauseAndLateTicksAreNotStarvation(t *testing.T) {
	runFixture(t, Config{}, func(f *fixture) {
		for range 500 {
			f.stall(minRecordedStall - time.Millisecond)
			require.Equal(t, eventloop.DefaultBudget, f.shard.stalls.blockingHold())
		}
		// The backlog of a pause causes a second, short stall.
		for _, duration := range []time.Duration{3 * time.Second, 40 * time.Millisecond} {
			f.stall(duration)
			require.False(t, f.shard.isStarved.Load())
			require.Equal(t, 300*time.Millisecond, f.shard.stalls.blockingHold())
		}
	})
}

func TestStarvedWorkerAsksFewPlayersToLeave(t *testing.T) {
	runFixture(t, Config{}, func(f *fixture) {
		f.saturate()
		f.stallRepeatedly()
		var streams []*fakeStream
		for range 2 * starvedRefusalsPerMove {
			streams = append(streams, f.get(nextPartPath))
		}
		f.advanceConfirmed(minBlockingHold + httpserver.TickInterval)
		for index, stream := range streams {
			expected := busyResponse
			if (index+1)%starvedRefusalsPerMove == 0 {
				expected = starvedResponse
			}
			f.requireResponse(stream, expected)
		}
	})
}

func TestStarvedWorkerWithSpareTimeAsksForNoPause(t *testing.T) {
	runFixture(t, Config{}, func(f *fixture) {
		for range 60 {
			f.usage.IsSpareDurationKnown, f.usage.SpareDuration = true, f.usage.SpareDuration+50*time.Millisecond
			f.advance(5 * httpserver.TickInterval)
			f.stall(60 * time.Millisecond)
		}
		require.Equal(t, minBlockingHold, f.shard.stalls.blockingHold())
		stream := f.get(nextPartPath)
		f.advanceConfirmed(minBlockingHold + httpserver.TickInterval)
		f.requireResponse(stream, notReadyResponse)
	})
}
