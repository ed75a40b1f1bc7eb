package router

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/delivery/cdn"
	"vaselka/internal/delivery/token"
)

func TestNamedViewerOfAPrivateChannelGetsNoCDN(t *testing.T) {
	keys, err := token.ParseKeys(strings.Repeat("k", token.MinKeySize))
	require.NoError(t, err)
	signing := secondCDN
	signing.Signer = cdn.HMACSigner{Key: []byte("key")}
	f := newPathwayFixture(t, newTestFleet(2), keys, signing)
	tokenText, err := keys.SignForHolder(token.Holder{ViewerID: "ann"}, "deals", 7, "", 0, time.Now().Add(time.Hour))
	require.NoError(t, err)
	for range 20 {
		uris, _ := f.join(tokenText, "")
		require.Len(t, uris, 2)
		for _, uri := range uris {
			require.Regexp(t, `^https://edge-00./t/`+tokenText, uri)
		}
	}
}
