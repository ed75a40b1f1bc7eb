package metadata_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/metadata/metadatatest"
	"vaselka/internal/transport/memnet"
)

func TestCatalogAwaitsOnlyRevisionsOfItsOwnHistory(t *testing.T) {
	memnet.RunTest(t, func(t *testing.T) {
		etcd := startHistory(t, "current")
		catalog := metadata.NewCatalog(etcd.NewClient(t))
		metadatatest.RunInBackground(t, catalog.Run)
		for historyID, expected := range map[string]bool{"previous": true, "current": false, "curr": false, "": false} {
			require.NoError(t, catalog.WaitUntilConfirmed(t.Context()))
			_, isCurrent := catalog.FindID("shop", historyID, catalog.Revision()+1000)
			assert.Equal(t, expected, isCurrent, "history ID %q", historyID)
		}
	})
}
