package metadata_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"vaselka/internal/cluster/metadata"
)

func TestCDNIsOpenWithASetOrDefaultWeight(t *testing.T) {
	assert.False(t, metadata.PathwayWeights{"edges": 100}.HasOpenCDN(nil))
	assert.False(t, metadata.PathwayWeights{"edges": 100, "nginx": 0}.HasOpenCDN([]string{"nginx"}))
	assert.True(t, metadata.PathwayWeights{"edges": 100, "nginx": 1}.HasOpenCDN(nil))
	assert.True(t, metadata.PathwayWeights{}.HasOpenCDN([]string{"nginx"}))
}
