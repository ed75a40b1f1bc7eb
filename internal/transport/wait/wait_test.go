package wait_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"vaselka/internal/transport/wait"
)

func TestSleepEndsWithItsDurationOrItsContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startTime := time.Now()
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		assert.True(t, wait.Sleep(ctx, time.Second))
		assert.Equal(t, time.Second, time.Since(startTime))
		assert.False(t, wait.SleepUntil(ctx, startTime.Add(time.Minute)))
		assert.Equal(t, 3*time.Second, time.Since(startTime))
	})
}
