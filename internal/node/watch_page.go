package node

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"vaselka/internal/delivery/frontend"
	"vaselka/internal/transport/httpserver"
	"vaselka/web"
)

// addWatchPage serves the page's files, and the clock that a client can measure its latency against.
func addWatchPage(endpoints httpserver.Endpoints, hasArchive bool) {
	for _, asset := range web.WatchAssets(hasArchive) {
		endpoints[asset.Path] = newAssetEndpoint(asset)
	}
	clockHead := httpserver.NewHead(http.StatusOK, []httpserver.Field{frontend.NoStoreField, frontend.PlainTextField})
	endpoints["/time"] = func(_ *httpserver.Request, respond func(*httpserver.Response)) {
		respond(clockHead.NewResponse(fmt.Appendln(nil, time.Now().UnixMilli())))
	}
}

// newAssetEndpoint builds each response once, so a request costs no compression and no memory.
func newAssetEndpoint(asset web.Asset) httpserver.Endpoint {
	var fields []httpserver.Field
	for _, field := range asset.Header {
		fields = append(fields, httpserver.Field{Name: field[0], Value: field[1]})
	}
	notModified := httpserver.NewResponse(http.StatusNotModified, fields)
	responses := map[string]*httpserver.Response{}
	for coding, body := range asset.Bodies {
		codedFields := slices.Clip(fields)
		if coding != "" {
			codedFields = append(codedFields, httpserver.Field{Name: "Content-Encoding", Value: coding})
		}
		responses[coding] = httpserver.NewResponse(http.StatusOK, codedFields, body)
	}
	return func(request *httpserver.Request, respond func(*httpserver.Response)) {
		response := responses[""]
		for _, coding := range []string{"gzip", "br"} {
			if responses[coding] != nil && request.AcceptsEncoding(coding) {
				response = responses[coding]
			}
		}
		if strings.Contains(request.IfNoneMatch, strings.TrimPrefix(asset.EntityTag, "W/")) {
			response = notModified
		}
		respond(response)
	}
}
