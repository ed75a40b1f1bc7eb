package etcdserver

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"

	"vaselka/internal/cluster/metadata/witness"
)

func TestOriginIsUnavailableOnceItsCallIsCanceled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		service := newWitnessService(nil)
		node := witness.Node{Name: "origin-1"}
		record := witness.Record{ClusterID: 1, Set: witness.Set{Current: []witness.Node{node}}}
		service.publishRecord(record)
		startCall := func() context.CancelFunc {
			ctx, cancel := context.WithCancel(t.Context())
			go service.exchangeRecords(ctx, witness.Report{Node: node, Record: record, FollowedClusterID: 1})
			synctest.Wait()
			return cancel
		}
		listAvailable := func() []witness.Node {
			synctest.Wait()
			return service.listAvailable()
		}
		service.exchangeRecords(t.Context(), witness.Report{Node: node, Record: record, FollowedClusterID: 1})
		assert.Len(t, listAvailable(), 1, "after exchangeTimeout")
		cancelPrevious, cancelNewest := startCall(), startCall()
		cancelPrevious()
		assert.Len(t, listAvailable(), 1, "after the cancellation of a previous process's call")
		cancelNewest()
		assert.Empty(t, listAvailable())
		awaited, _ := service.publishRecord(record)
		assert.Empty(t, awaited, "the record is still on its disk")
	})
}
