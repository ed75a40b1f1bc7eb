package cache

import (
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"
)

// behavior lists a vendor's documented departures from RFC 9111, after the settings of docs/guide/cdn.md. Where the
// documentation is silent or conditional, it takes the worse case.
type behavior struct {
	// statuses are the only ones that are stored, unless it is nil.
	statuses []int
	// ignoresNoStore leaves only "private" to keep a response out of the cache.
	ignoresNoStore bool
	// defaultLifetime applies to a response without max-age, other than a 5xx.
	defaultLifetime time.Duration
	// minErrorLifetime applies to 404 and 5xx, whatever Cache-Control says.
	minErrorLifetime time.Duration
	// queuesWaiters sends the requests that waited for an unshared response one after the other, unless that was private.
	queuesWaiters bool
	// servesStaleOnError answers with an expired object in place of a 5xx.
	servesStaleOnError bool
	// revalidates asks for an expired object with If-None-Match.
	revalidates bool
	// maxSizeWithoutValidator is the largest body that is stored without an ETag, unless it is 0.
	maxSizeWithoutValidator int
}

var behaviors = map[Kind]behavior{
	"standard":       {},
	"cloudfront":     {defaultLifetime: 24 * time.Hour, minErrorLifetime: time.Second, servesStaleOnError: true, revalidates: true},
	"fastly":         {statuses: []int{200, 203, 300, 301, 302, 404, 410}, ignoresNoStore: true, defaultLifetime: time.Hour, queuesWaiters: true},
	"cloudflare":     {statuses: []int{200, 206, 301, 302, 303, 404, 410}, defaultLifetime: 3 * time.Minute, revalidates: true},
	"akamai":         {statuses: []int{200, 204, 404, 405, 501}, minErrorLifetime: time.Second},
	"media-cdn":      {statuses: []int{200, 203, 206}, defaultLifetime: time.Hour, maxSizeWithoutValidator: 1 << 20},
	"traffic-server": {statuses: []int{200, 203, 300, 301, 410}, queuesWaiters: true, servesStaleOnError: true, revalidates: true},
}

// selectLifetime returns 0 for a response that no other request may get.
func (b *behavior) selectLifetime(stored *object) time.Duration {
	lifetime, control := b.defaultLifetime, stored.header.Get("Cache-Control")
	if stored.status >= http.StatusInternalServerError {
		lifetime = 0
	}
	for directive := range strings.SplitSeq(control, ",") {
		if digits, isFound := strings.CutPrefix(strings.TrimSpace(directive), "max-age="); isFound {
			seconds, _ := strconv.Atoi(digits) // A malformed value means stale.
			lifetime = time.Duration(seconds) * time.Second
		}
	}
	isTooLarge := b.maxSizeWithoutValidator > 0 && len(stored.body) > b.maxSizeWithoutValidator && stored.header.Get("ETag") == ""
	if stored.isPrivate() || strings.Contains(control, "no-store") && !b.ignoresNoStore || isTooLarge {
		lifetime = 0
	}
	switch {
	case b.statuses != nil && !slices.Contains(b.statuses, stored.status):
		return 0
	case stored.status == http.StatusNotFound || stored.status >= http.StatusInternalServerError:
		return max(lifetime, b.minErrorLifetime)
	}
	return lifetime
}
