package edge

import (
	"net/netip"
	"testing"

	"github.com/stretchr/testify/assert"

	"vaselka/internal/transport/clientshare"
	"vaselka/internal/transport/httpserver"
)

func TestOnlyAVerifyingCacheNamesTheClientOfARecording(t *testing.T) {
	runShieldFixture(t, Config{}, func(f *fixture) {
		cacheSession := f.openSession().Session.(*session)
		for secret, expected := range map[string]netip.Addr{firstSecret: netip.MustParseAddr("192.0.2.9"), "wrong": {}, "": {}} {
			client := cacheSession.identifyClient(&httpserver.Request{VerifierSecret: secret, ForwardedFor: "198.51.100.1, 192.0.2.9"})
			assert.Equal(t, clientshare.IdentifySource(expected), client.Source, "secret %q", secret)
		}
	})
}
