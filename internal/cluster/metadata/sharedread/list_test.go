package sharedread

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"
)

func TestListsShareOnlyAReadThatStartsAfterThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, readCount := &listReader{queues: map[listKey]*listQueue{}}, int64(0)
		handle := func(ctx context.Context, _ any) (any, error) {
			readCount++
			time.Sleep(time.Second)
			return &etcdserverpb.RangeResponse{Count: readCount}, ctx.Err()
		}
		startList := func(timeout time.Duration, expectedReadNumber int64) {
			go func() {
				ctx, cancel := context.WithTimeout(t.Context(), timeout)
				defer cancel()
				message, err := reader.interceptRequest(ctx, &etcdserverpb.RangeRequest{Key: []byte("a/"), RangeEnd: []byte("a0")}, nil, handle)
				var response etcdserverpb.RangeResponse
				if err == nil {
					assert.NoError(t, proto.Unmarshal(message.(*encodedMessage).data, &response))
				}
				assert.Equal(t, expectedReadNumber, response.Count)
			}()
			synctest.Wait()
		}
		startList(time.Minute, 1)
		startList(1500*time.Millisecond, 0) // The client that starts the second read leaves during it.
		for range 100 {
			startList(time.Minute, 2)
		}
		time.Sleep(time.Minute)
		synctest.Wait()
		require.EqualValues(t, 2, readCount)
		require.Empty(t, reader.queues)
	})
}
