package control

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
)

// slowMember confirms what was written before each call, 100 ms later.
type slowMember struct {
	EtcdMember
	writtenCount, confirmedCount, callCount atomic.Int64
}

func (m *slowMember) ConfirmChanges(context.Context) error {
	m.callCount.Add(1)
	count := m.writtenCount.Load()
	time.Sleep(100 * time.Millisecond)
	m.confirmedCount.Store(count)
	return nil
}

func TestCuesShareOnlyConfirmationsThatFollowThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		member := new(slowMember)
		api := &API{Config: Config{EtcdMember: member}}
		var requests sync.WaitGroup
		for range 1000 {
			requests.Go(func() {
				startTime, count := time.Now(), member.writtenCount.Add(1)
				assert.NoError(t, api.confirmCueChanges(t.Context()))
				assert.GreaterOrEqual(t, member.confirmedCount.Load(), count)
				assert.LessOrEqual(t, time.Since(startTime), 100*time.Millisecond+witnessRoundInterval)
			})
			time.Sleep(time.Millisecond)
		}
		requests.Wait()
		assert.LessOrEqual(t, member.callCount.Load(), int64(time.Second/witnessRoundInterval)+1)
	})
}
