package shaper

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

// Callbacks set and cancel any timer, their own included.
func TestSchedulerRunsEachTimerAtItsLastSetTime(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const timerCount = 30
		var scheduler Scheduler
		var timers [timerCount]Timer
		var dueTimes [timerCount]time.Duration
		changeCount := 200
		changeTimer := func() {
			if changeCount--; changeCount < 0 {
				return
			}
			index, delay := rapid.IntRange(0, timerCount-1).Draw(t, "index"), rapid.IntRange(-3, 40).Draw(t, "delay")
			if dueTimes[index] = scheduler.Now() + time.Duration(delay); delay < 0 {
				dueTimes[index] = Never
			}
			timers[index].Set(dueTimes[index])
		}
		for index := range timers {
			dueTimes[index] = time.Duration(index)
			timers[index] = scheduler.NewTimer(func() {
				require.Equal(t, dueTimes[index], scheduler.Now())
				dueTimes[index] = Never
				for _, dueTime := range dueTimes {
					require.GreaterOrEqual(t, dueTime, scheduler.Now())
				}
				changeTimer()
				changeTimer()
			})
			timers[index].Set(dueTimes[index])
		}
		scheduler.RunUntil(time.Second)
		require.Equal(t, Never, scheduler.NextTime())
		for _, dueTime := range dueTimes {
			require.Equal(t, Never, dueTime)
		}
	})
}
