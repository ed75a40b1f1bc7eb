package node

import (
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"path"
	"slices"
	"strings"

	"github.com/spf13/pflag"

	"vaselka/internal/cluster/topology"
	"vaselka/internal/delivery/frontend"
	"vaselka/internal/node/config"
	"vaselka/internal/transport/proxy"
)

// siteConfig holds the settings for HTTP listeners behind an operator's proxies.
type siteConfig struct {
	frontend.Site
	trustedProxies    []string
	usesProxyProtocol bool
}

func (c *siteConfig) addFlags(flags *pflag.FlagSet, role topology.Role) {
	flags.StringSliceVar(&c.trustedProxies, "trusted-proxies", nil, "`addresses` or CIDR networks of the proxies that may name a client's address and scheme")
	flags.BoolVar(&c.usesProxyProtocol, "proxy-protocol", false, "require a PROXY header of each HTTP and HTTPS connection from --trusted-proxies")
	if role == topology.RoleEdge || role == topology.RoleRouter {
		flags.StringVar(&c.PathPrefix, "path-prefix", "", "`path`, such as /video, that a proxy leaves before the node's own paths")
		flags.StringSliceVar(&c.CORSOrigins, "cors-origins", nil, "the only `origins` whose pages may play, also with credentials (default: any, without)")
	}
}

func (c *siteConfig) resolve() (err error) {
	if c.TrustedProxies, err = proxy.ParseNetworks(config.TrimList(c.trustedProxies)); err != nil {
		return fmt.Errorf("--trusted-proxies: %w", err)
	}
	if c.usesProxyProtocol && len(c.TrustedProxies) == 0 {
		return errors.New("--proxy-protocol needs --trusted-proxies")
	}
	prefix := strings.TrimSuffix(c.PathPrefix, "/")
	firstSegment, _, _ := strings.Cut(strings.TrimPrefix(prefix, "/"), "/")
	isOwnPath := slices.Contains([]string{"live", "t", "cdn", "long-hold", "replay", "watch", "host", "self-test"}, firstSegment)
	if prefix != "" && (prefix != path.Clean("/"+prefix) || validateBaseURL("path-prefix", "http://host"+prefix) != nil || isOwnPath) {
		return fmt.Errorf("--path-prefix is %q, expected a path such as /video that does not start like one of the node's own", c.PathPrefix)
	}
	c.PathPrefix, c.CORSOrigins = prefix, config.TrimList(c.CORSOrigins)
	for index, text := range c.CORSOrigins {
		parsed, isValid := parseHTTPURL(strings.ToLower(strings.TrimSuffix(text, "/")))
		if !isValid || parsed.String() != parsed.Scheme+"://"+parsed.Host || strings.Contains(text, "*") {
			return fmt.Errorf("--cors-origins has %q, expected an origin such as https://shop.example.com", text)
		}
		// A browser leaves out the default port.
		c.CORSOrigins[index] = strings.TrimSuffix(parsed.String(), map[string]string{"http": ":80", "https": ":443"}[parsed.Scheme])
	}
	return nil
}

func (n *Node) wrapHTTPListener(listener net.Listener) net.Listener {
	if !n.config.site.usesProxyProtocol {
		return listener
	}
	return proxy.NewListener(listener, n.config.site.TrustedProxies, n.logger)
}

// wrapHandler gives each request the address of its client, for logs and limits.
func (c *siteConfig) wrapHandler(inner http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		peer, _ := netip.ParseAddrPort(request.RemoteAddr) // The zero value is no trusted proxy.
		if client := c.TrustedProxies.FindClient(peer.Addr(), strings.Join(request.Header.Values("X-Forwarded-For"), ",")); client != peer.Addr() {
			request.RemoteAddr = netip.AddrPortFrom(client, 0).String()
		}
		inner.ServeHTTP(writer, request)
	})
}
