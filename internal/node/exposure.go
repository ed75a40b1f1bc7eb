package node

import (
	"net"
	"net/url"
	"slices"
	"strings"
)

// Outside loopback, a node exposes neither stream keys, its metrics nor an unconfined ffmpeg, unless a flag allows it.

// isLoopbackHost does not resolve names, whose addresses can change while the node runs.
func isLoopbackHost(host string) bool {
	return strings.EqualFold(host, "localhost") || net.ParseIP(host).IsLoopback()
}

// areLoopbackAddresses reports whether each host:port is on loopback, or is empty as that of a disabled listener is.
func areLoopbackAddresses(addresses ...string) bool {
	return !slices.ContainsFunc(addresses, func(address string) bool {
		host, _, _ := net.SplitHostPort(address) // A malformed address has an empty host, which is not on loopback.
		return address != "" && !isLoopbackHost(host)
	})
}

// isPublicURL reports whether baseURL is set, and names a host outside loopback.
func isPublicURL(baseURL string) bool {
	parsed, err := url.Parse(baseURL)
	return baseURL != "" && (err != nil || !isLoopbackHost(parsed.Hostname()))
}

// mayServeMetrics is false by default if other machines reach an HTTP listener, directly or through a declared proxy.
func (c *commonConfig) mayServeMetrics() bool {
	return c.allowsPublicMetrics || areLoopbackAddresses(c.httpListen, c.httpsListen) && !isPublicURL(c.url) && !isPublicURL(c.tlsURL)
}

// isBehindTLSProxy reports that the cleartext listener's only declared URL is that of a proxy which terminates TLS.
func (c *commonConfig) isBehindTLSProxy() bool {
	return strings.HasPrefix(c.url, "https://") || c.url == "" && c.tlsURL != "" && c.httpsListen == ""
}

// omitLoopbackURL returns baseURL, or "" if it is on loopback and the edge's otherURL is not. That listener is then the
// backend of a proxy, and its URL would send viewers to their own machines.
func omitLoopbackURL(baseURL, otherURL string) string {
	if !isPublicURL(baseURL) && isPublicURL(otherURL) {
		return ""
	}
	return baseURL
}
