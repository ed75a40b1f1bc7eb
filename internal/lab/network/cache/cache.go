// Package cache runs HTTP caches in front of edges: Varnish and nginx with only the settings of docs/guide/cdn.md, and models
// of what commercial CDNs document about themselves.
package cache

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"slices"
	"time"
)

// Kind is a program or a model.
type Kind string

// The programs. ListKinds has the models too.
const (
	KindVarnish Kind = "varnish"
	KindNginx   Kind = "nginx"
)

// ListKinds returns all kinds.
func ListKinds() []Kind {
	return append([]Kind{KindVarnish, KindNginx}, slices.Sorted(maps.Keys(behaviors))...)
}

// IsModel reports whether the kind runs within this process, and so can delay its responses.
func (k Kind) IsModel() bool { return k != KindVarnish && k != KindNginx }

// Config describes one cache.
type Config struct {
	Kind Kind
	// Address is the host:port at which the cache serves cleartext HTTP/1.1 and HTTP/2. nginx serves only HTTP/2 if
	// PrefersHTTP2 is set, and otherwise only HTTP/1.1.
	Address      string
	PrefersHTTP2 bool
	// Upstreams holds the host:port of the edges, or of the next tier. Requests go to them in turn.
	Upstreams []string
	Secret    string
	// Directory is an empty one for a program's files.
	Directory string
	// Verifier, if set, makes a model require signed URLs for private channels.
	Verifier Verifier
	// NginxMain, NginxHTTP and NginxServer are further directives in those contexts.
	NginxMain, NginxHTTP, NginxServer string
}

// Counts holds a cache's totals. A request that was coalesced with another is a hit.
type Counts struct {
	RequestCount int64 `json:"request_count"`
	MissCount    int64 `json:"miss_count"`
}

// Cache is a running cache.
type Cache interface {
	ReadCounts() (Counts, error)
	// SetSilent makes the cache accept connections and answer nothing, or ends that.
	SetSilent(isSilent bool) error
	// SetDelay postpones each later response. It fails unless the kind is a model.
	SetDelay(delay time.Duration) error
	Close()
}

// Start returns once the cache listens.
func Start(ctx context.Context, config Config) (Cache, error) {
	switch config.Kind {
	case KindVarnish:
		return startVarnish(ctx, config)
	case KindNginx:
		return startNginx(ctx, config)
	}
	if _, isKnown := behaviors[config.Kind]; !isKnown {
		return nil, fmt.Errorf("the kind of cache is %q, expected one of %v", config.Kind, ListKinds())
	}
	return startModel(config)
}

// FindFreeAddress returns a loopback address at which nothing listens.
func FindFreeAddress() (string, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	return listener.Addr().String(), listener.Close()
}

// Chain is the tiers of one CDN, from the viewers to the edges.
type Chain []Cache

// StartChain starts a tier of each kind. config describes the first, but has the last one's upstreams.
func StartChain(ctx context.Context, kinds []Kind, config Config) (chain Chain, err error) {
	upstreams := config.Upstreams
	for index, kind := range slices.Backward(kinds) {
		tier := config
		if index > 0 {
			tier = Config{Secret: config.Secret}
			tier.Address, err = FindFreeAddress()
		}
		tier.Kind, tier.Upstreams, tier.Directory = kind, upstreams, fmt.Sprintf("%s/tier-%d", config.Directory, index+1)
		var started Cache
		if err == nil {
			started, err = Start(ctx, tier)
		}
		if err != nil {
			chain.Close()
			return nil, errors.Join(fmt.Errorf("tier %d, %s", index+1, kind), err)
		}
		chain, upstreams = append(Chain{started}, chain...), []string{tier.Address}
	}
	return chain, nil
}

// Close stops every tier.
func (c Chain) Close() {
	for _, tier := range c {
		tier.Close()
	}
}
