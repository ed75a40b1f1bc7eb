package scenario

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestEveryPairOfRegionsHasViewers(t *testing.T) {
	parsed, err := Parse([]byte("duration: 10s\nchannels: {count: 3}\ncluster: {regions: 3}\nhistory: {viewers: 30}\naudiences: [{viewers: 270}]"))
	require.NoError(t, err)
	listPairs := func(shard Shard) map[[2]int]bool {
		pairs := map[[2]int]bool{}
		for session := range parsed.NewSchedule(shard).Sessions() {
			pairs[[2]int{parsed.SelectHostRegion(session.Channel), session.Viewer.Region}] = true
		}
		return pairs
	}
	assert.Len(t, listPairs(OnlyShard), 9)
	assert.Equal(t, map[[2]int]bool{{1, 2}: true, {2, 2}: true, {3, 2}: true}, listPairs(Shard{Index: 1, Count: 3, Region: 2}))

	recordedRegions := map[int]bool{}
	for session := range parsed.NewSchedule(OnlyShard).Sessions() {
		if session.IsRecorded {
			recordedRegions[session.Viewer.Region] = true
		}
	}
	assert.Len(t, recordedRegions, 3)
}

func TestAudienceNeedsAnExistingRegion(t *testing.T) {
	_, err := Parse([]byte("duration: 10s\ncluster: {regions: 3}\naudiences: [{viewers: 1, region: 4}]"))
	assert.ErrorContains(t, err, "audiences[0].region is 4, expected 0 to 3")
}
