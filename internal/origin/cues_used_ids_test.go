package origin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/origin/packager"
)

func TestEncodersCueNeedsTheUsedIDs(t *testing.T) {
	loaded := make(chan []metadata.Entry[struct{}], 1)
	b := &broadcast{loadedCueIDs: loaded, packager: new(packager.Packager)}
	require.ErrorIs(t, b.applyUsedCueIDs(), errUsedCueIDsUnknown)
	loaded <- nil
	require.NoError(t, b.applyUsedCueIDs())
	require.NoError(t, b.applyUsedCueIDs())
}
