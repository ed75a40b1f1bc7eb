package control

import (
	"cmp"
	"net/http"
	"net/url"
	"slices"
	"strings"
)

// queryParameters has the names that each route accepts. Other routes accept none.
var queryParameters = map[string][]string{
	"GET /v1/channels":                          {"after", "label", "limit", "live", "suspended"},
	"DELETE /v1/channels/{name}/cues/{id}":      {"reason"},
	"GET /v1/channels/{name}/broadcasts":        {"after", "cues", "limit"},
	"PATCH /v1/channels/{name}/broadcasts/{id}": {"cues"},
	"GET /v1/usage":                             {"after", "channel", "end_date", "label", "limit", "period", "start_date"},
	"GET /v1/archive/channels":                  {"after", "limit"},
}

// validateQuery refuses what URL.Query and url.Values.Get would drop, because a lost filter selects everything.
func validateQuery(request *http.Request, route route) error {
	values, err := url.ParseQuery(request.URL.RawQuery)
	if err != nil {
		return newError(http.StatusBadRequest, `query is %.200q, expected ";" and "%%" to be percent-encoded: %v`, request.URL.RawQuery, err)
	}
	for name, texts := range values {
		if names := queryParameters[route.pattern]; !slices.Contains(names, name) {
			return newError(http.StatusBadRequest, "query parameter %.40q is unknown, expected %s", name, cmp.Or(strings.Join(names, ", "), "none"))
		} else if len(texts) > 1 && name != "label" {
			return newError(http.StatusBadRequest, "query parameter %s has %d values, expected one", name, len(texts))
		} else if name == "channel" && texts[0] == "" {
			return newError(http.StatusBadRequest, "channel is empty, expected a channel's name")
		}
	}
	return nil
}
