package httpserver

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

type tickCounter struct {
	Handler
	tickCount atomic.Int64
}

func (c *tickCounter) Tick(time.Time) { c.tickCount.Add(1) }

func TestNoHandlerTicksBeforeAllExist(t *testing.T) {
	for _, kind := range []string{DefaultKind(), KindStandard} {
		counter := new(tickCounter)
		server, err := NewServer(kind, Options{WorkerCount: 2, TickInterval: time.Millisecond, NewHandler: func(Worker) Handler {
			time.Sleep(50 * time.Millisecond)
			assert.Zero(t, counter.tickCount.Load(), kind)
			return counter
		}})
		require.NoError(t, err)
		server.Close()
	}
}
