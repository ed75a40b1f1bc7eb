package clientshare

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestLightClientOvertakesAHeavyOne(t *testing.T) {
	for name, test := range map[string]struct {
		connectionCount int
		light           Client
	}{
		"few connections of the same address": {2, Client{Connection: "light"}},
		"many connections of another address": {200, Client{Source: [16]byte{1}}},
	} {
		var queue Queue[string]
		for index := range 200 {
			queue.Push(Client{Connection: index % test.connectionCount}, "heavy")
		}
		queue.Push(test.light, "light")
		require.Equal(t, "heavy", queue.PopLast(), name)
		index := 0
		for queue.PopFirst() != "light" {
			index++
		}
		require.LessOrEqual(t, index, 20, name)
		queue.DeleteFunc(func(string) bool { return true })
		require.Empty(t, queue.counter.bySource)
		require.Empty(t, queue.counter.byConnection)
	}
}

func TestFullSemaphoreRefusesItsHeaviestClient(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		semaphore, results := NewSemaphore(1, 4), make(chan string, 10)
		ctx, cancel := context.WithCancel(t.Context())
		startAcquire := func(name string) {
			go func() {
				if semaphore.Acquire(ctx, Client{Connection: name}) {
					results <- name
				} else {
					results <- "refused " + name
				}
			}()
			synctest.Wait()
		}
		for range 5 {
			startAcquire("heavy")
		}
		require.Equal(t, "heavy", <-results)
		startAcquire("light")
		require.Equal(t, "refused heavy", <-results)
		for _, expected := range []string{"heavy", "heavy", "light"} {
			semaphore.Release()
			require.Equal(t, expected, <-results)
		}
		cancel()
		require.Equal(t, "refused heavy", <-results)
		semaphore.Release()
		require.Equal(t, 1, semaphore.freeCount)
	})
}
