package node

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/assert"

	"vaselka/internal/transport/httpserver"
	"vaselka/web"
)

func TestAssetIsServedInTheBestAcceptedCoding(t *testing.T) {
	endpoint := newAssetEndpoint(web.Asset{
		EntityTag: `W/"1f"`, Bodies: map[string][]byte{"": []byte("identity"), "gzip": []byte("gzip"), "br": []byte("br")},
	})
	for expected, request := range map[string]httpserver.Request{
		"identity": {IfNoneMatch: `W/"2a"`},
		"gzip":     {AcceptEncoding: "gzip, br;q=0"},
		"br":       {AcceptEncoding: "gzip, br"},
		"":         {AcceptEncoding: "br", IfNoneMatch: `"2a", W/"1f"`},
	} {
		body := "no response"
		endpoint(&request, func(response *httpserver.Response) { body = string(bytes.Join(response.Body(), nil)) })
		assert.Equal(t, expected, body)
	}
}
