package metadata_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/metadata/metadatatest"
	"vaselka/internal/transport/memnet"
)

func TestEachSwapOfABatchDependsOnlyOnItsOwnConditions(t *testing.T) {
	const conflictIndex, failedClauseIndex = 2, 5
	for _, test := range []struct {
		swapCount, valueSize int
		hasFailures          bool
	}{{8, 1, false}, {8, 1, true}, {200, 1, true}, {8, 300 << 10, true}} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			memnet.RunTest(t, func(t *testing.T) {
				client := metadatatest.StartEtcdInMemory(t).NewClient(t)
				texts, marks := metadata.NewTable[string](client, "texts"), metadata.NewTable[int](client, "marks")
				swaps := make([]*metadata.Swap[string], test.swapCount)
				for index := range swaps {
					key := fmt.Sprint(index)
					mark, err := marks.BuildPut(key, index)
					require.NoError(t, err)
					swaps[index] = &metadata.Swap[string]{Key: key, Value: strings.Repeat(key, test.valueSize), Clauses: []metadata.Clause{mark}}
				}
				if test.hasFailures {
					_, _, err := texts.CompareAndSwap(t.Context(), swaps[conflictIndex].Key, 0, "earlier")
					require.NoError(t, err)
					swaps[failedClauseIndex].Clauses = append(swaps[failedClauseIndex].Clauses, marks.BuildCondition("absent", 1))
				}
				texts.CompareAndSwapAll(t.Context(), swaps)
				for index, swap := range swaps {
					require.NoError(t, swap.Err)
					stored, err := texts.Get(t.Context(), swap.Key)
					require.NoError(t, err)
					require.Equal(t, stored, swap.Current)
					mark, err := marks.Get(t.Context(), swap.Key)
					require.NoError(t, err)
					isApplied := !test.hasFailures || index != conflictIndex && index != failedClauseIndex
					require.Equal(t, isApplied, stored.Value == swap.Value, "value %d", index)
					require.Equal(t, isApplied, mark.Exists(), "clause %d", index)
					if !test.hasFailures {
						require.Equal(t, swaps[0].Current.Revision, stored.Revision, "all share a transaction")
					}
				}
			})
		})
	}
}
