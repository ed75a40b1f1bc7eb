package httpserver

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
)

func TestUnreadResponsesAreChargedForReleasedBuffers(t *testing.T) {
	options := Options{MaxRetainedSize: 1000 << 10}
	t.Run("standard", func(t *testing.T) { runWithStandardServerInMemory(t, options, testUnreadResponsesAreCharged) })
	t.Run("loop", func(t *testing.T) { testUnreadResponsesAreCharged(t, startServer(t, true, options)) })
}

func testUnreadResponsesAreCharged(t *testing.T, server *testServer) {
	requestSlice := func(buffer *SharedBuffer, isStreamed bool) (held Stream) {
		client := server.dialFrames(http2.Setting{ID: http2.SettingInitialWindowSize})
		client.writeRequest(1, "/hold")
		client.readFrame()
		held = <-server.held
		server.run(func() {
			if head := NewHead(http.StatusOK, testFields); isStreamed {
				held.Begin(head.NewStreamedResponse())
				held.Append(testData[:10_000], buffer)
			} else {
				held.Respond(head.NewSharedResponse([]*SharedBuffer{buffer}, testData[:10_000]).SelectRange("bytes=1-"), PriorityNormal)
			}
		})
		if !isStreamed {
			requireAborted(t, client)
		}
		return held
	}
	inUse, small, large := &SharedBuffer{Size: 5000 << 10}, &SharedBuffer{Size: 600 << 10}, &SharedBuffer{Size: 700 << 10}
	small.Release()
	large.Release()
	kept := []Stream{requestSlice(inUse, true), requestSlice(small, true), requestSlice(small, true)}
	aborted := requestSlice(large, true)
	requestSlice(large, false)
	server.waitUntil(func() (isCanceled bool) {
		server.run(func() { isCanceled = aborted.IsCanceled() })
		return isCanceled
	})
	for _, held := range kept {
		var isCanceled bool
		server.run(func() { isCanceled = held.IsCanceled() })
		require.False(t, isCanceled)
	}
}

// requireAborted reads until the server resets a stream or the connection.
func requireAborted(t *testing.T, client *frameClient) {
	for {
		frame, err := client.ReadFrame()
		if _, isReset := frame.(*http2.RSTStreamFrame); isReset {
			return
		}
		if err != nil {
			require.ErrorContains(t, err, "reset")
			return
		}
	}
}

func TestWorkerMayRetainWhatOthersLeave(t *testing.T) {
	options := Options{WorkerCount: 10, MaxRetainedSize: 1000}.applyDefaults()
	var budgets [2]retentionBudget
	isKept := func(workerIndex, size int) bool {
		isAborted := false
		holder := memoryHolder{abort: func() { isAborted = true }}
		holder.addAllocation(new(int), size)
		budgets[workerIndex].abortLargestHolders([]memoryHolder{holder}, &options)
		return !isAborted
	}
	require.True(t, isKept(0, 1000))
	require.False(t, isKept(1, 101))
	require.True(t, isKept(1, 100))
	require.False(t, isKept(0, 1000))
}
