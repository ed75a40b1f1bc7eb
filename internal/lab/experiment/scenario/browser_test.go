package scenario

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestBrowserAudiencesAreValidated(t *testing.T) {
	const packets = "shaper: packet\nprotocol: http2-tls\n"
	for text, expected := range map[string]string{
		"audiences: [{viewers: 1, client: firefox}]":                                       "audiences[0].client",
		"audiences: [{viewers: 1, page: a.html}]":                                          "audiences[0].page",
		"audiences: [{viewers: 1, client: browser}]":                                       "packet, because client is browser",
		packets + "audiences: [{viewers: 1, client: browser}, {viewers: 1}]":               "audiences[1].client",
		packets + "audiences: [{viewers: 1, client: browser, page: a.html, cached: true}]": "need the watch page",
	} {
		_, err := Parse([]byte("duration: 10s\n" + text))
		assert.ErrorContains(t, err, expected)
	}
}
