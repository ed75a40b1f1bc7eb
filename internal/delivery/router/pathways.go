package router

import (
	"hash/fnv"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/delivery/cdn"
	"vaselka/internal/delivery/frontend"
	"vaselka/internal/delivery/token"
	"vaselka/internal/media/hls"
)

// A viewer's pathways are a list of nodes, in which a CDN stands as a node of roleCDN.
const (
	roleCDN topology.Role = "cdn"
	// cdnNamePrefix separates the pathway IDs of CDNs from the names of edges.
	cdnNamePrefix = "cdn."
	// holdParameter, with the value "long", selects frontend.LongHoldPrefix.
	holdParameter = "hold"
	// joinWindow is the longest time for which a viewer of a CDN is in no edge's count.
	joinWindow = 30 * time.Second
)

// pathwayDivider draws the pathways of viewers. It is safe for concurrent use.
type pathwayDivider struct {
	mutex  sync.Mutex
	random *rand.Rand
	// joinCount is that of the viewers sent to a CDN in about the last joinWindow before countedAt.
	joinCount float64
	countedAt time.Time
}

func (d *pathwayDivider) assign(now time.Time, choices []cdn.Choice, edges *fleet) cdn.Assignment {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if elapsed := now.Sub(d.countedAt); elapsed > 0 {
		d.joinCount, d.countedAt = d.joinCount*math.Exp(-elapsed.Seconds()/joinWindow.Seconds()), now
	}
	headroom := edges.headroom
	headroom.CDNViewerCount = max(headroom.CDNViewerCount, d.joinCount*float64(edges.routerCount))
	assigned := cdn.Assign(choices, headroom, d.random)
	if len(assigned.CDNs) > 0 {
		d.joinCount++
	}
	return assigned
}

// measureHeadroom uses the capacities as the edges report them, at full bitrate.
func (f *fleet) measureHeadroom(config *Config) (headroom cdn.Headroom) {
	for _, edge := range f.edges {
		if headroom.CDNViewerCount += float64(edge.load.CDNViewerCount); edge.isUsable() {
			headroom.SpareViewerCount += float64(max(edge.load.ViewerCapacity-edge.load.ViewerCount, 0))
		}
	}
	for _, shield := range f.shields {
		if load := config.FindLoad(shield.Name); load != nil {
			headroom.CDNViewerCount += float64(load.CDNViewerCount)
		}
	}
	return headroom
}

// selectPathways returns a primary and usually a backup for one viewer, or nothing.
func (r *Router) selectPathways(request *playlistRequest) []topology.Node {
	location, fromURL := request.query.Get("location"), request.query.Get(fromParameter)
	var assigned cdn.Assignment
	if len(r.config.CDNs) > 0 {
		assigned = r.divider.assign(time.Now(), r.listChoices(request), r.selector.fleet.Load())
	}
	if len(assigned.CDNs) == 0 {
		r.edgeViewerCount.Inc()
		return r.selectEdges(request.Channel, location, fromURL)
	}
	nodes := make([]topology.Node, 0, pathwayCount)
	for _, pathway := range assigned.CDNs {
		nodes = append(nodes, describeCDN(pathway))
	}
	r.cdnViewerCount.WithLabelValues(assigned.CDNs[0].Name).Inc()
	if assigned.HasEdgeBackup {
		nodes = append(nodes, r.selectEdges(request.Channel, location, fromURL)...)
	}
	return nodes[:min(len(nodes), pathwayCount)]
}

// renewPathways is selectPathways for a viewer who has the named ones, of which the first is in use. Unless the
// weights have changed, the viewer keeps that one.
func (r *Router) renewPathways(request *playlistRequest, names []string, hasSameWeights bool) []topology.Node {
	names = slices.DeleteFunc(names, func(name string) bool { return name == "" })
	renewEdges := func() []topology.Node {
		return r.selector.renewEdges(time.Now(), request.Channel, r.resolveLocation(request.query.Get("location")), names)
	}
	isOnCDN := len(names) > 0 && strings.HasPrefix(names[0], cdnNamePrefix)
	if len(r.config.CDNs) == 0 || hasSameWeights && !isOnCDN {
		return renewEdges()
	}
	nodes := r.selectPathways(request)
	for _, choice := range r.listChoices(request) {
		if hasSameWeights && choice.CDN != nil && choice.Weight > 0 && names[0] == cdnNamePrefix+choice.CDN.Name {
			nodes = slices.DeleteFunc(nodes, func(node topology.Node) bool { return node.Name == names[0] })
			return append([]topology.Node{describeCDN(choice.CDN)}, nodes[:min(len(nodes), pathwayCount-1)]...)
		}
	}
	if !isOnCDN && len(nodes) > 0 && nodes[0].Role != roleCDN {
		return renewEdges()
	}
	return nodes
}

// listChoices leaves out the CDNs that cannot serve the request.
func (r *Router) listChoices(request *playlistRequest) []cdn.Choice {
	weights := r.config.GetPathwayWeights()
	choices := []cdn.Choice{{Weight: weights.GetWeight(metadata.EdgesPathway)}}
	if r.config.CachedChannelID(request.Channel) == 0 {
		return choices
	}
	isPrivate := r.isPrivate(request)
	if r.needsEdge(request, isPrivate) {
		return choices
	}
	for index := range r.config.CDNs {
		pathway := &r.config.CDNs[index]
		// Browsers block cleartext media on a TLS page.
		if (!isPrivate || pathway.Signer != nil) && (!request.isTLS || strings.HasPrefix(pathway.URL, "https:")) {
			choices = append(choices, cdn.Choice{CDN: pathway, Weight: weights.GetWeight(pathway.Name)})
		}
	}
	return choices
}

// isPrivate reports that the viewer has needed its token, or may have by a change that this router has missed.
func (r *Router) isPrivate(request *playlistRequest) bool {
	if request.Token == "" {
		return false
	}
	_, err := r.config.TokenKeys.Authorize("", request.Channel, time.Now())
	return err != nil || !r.isCatalogRecent(time.Now())
}

// hashWeights returns a text that changes with the weight of any of the router's pathways, or "" without a CDN.
func (r *Router) hashWeights() string {
	if len(r.config.CDNs) == 0 {
		return ""
	}
	weights, sum := r.config.GetPathwayWeights(), uint32(0)
	addWeight := func(name string) {
		hash := fnv.New32()
		hash.Write([]byte(strconv.Itoa(weights.GetWeight(name)) + "=" + name))
		sum += hash.Sum32()
	}
	addWeight(metadata.EdgesPathway)
	for _, pathway := range r.config.CDNs {
		addWeight(pathway.Name)
	}
	return strconv.FormatUint(uint64(sum), 36)
}

func describeCDN(pathway *cdn.Pathway) topology.Node {
	return topology.Node{Name: cdnNamePrefix + pathway.Name, Role: roleCDN, URL: pathway.URL}
}

// channelLocation is a channel's directory on one pathway, and the query that each of its playlists needs.
type channelLocation struct {
	directoryURL, query string
}

func (r *Router) locateChannel(request *playlistRequest, node topology.Node) (location channelLocation, err error) {
	channelPath := hls.PathPrefix + request.Channel + "/"
	if request.IsLongHold || request.query.Get(holdParameter) == "long" {
		channelPath = frontend.LongHoldPrefix + channelPath
	}
	baseURL := selectEdgeURL(node, request.isTLS)
	if node.Role != roleCDN {
		if request.Token != "" {
			baseURL += token.FormatPathPrefix(request.Token)
		}
		if request.query.Has(frontend.SwipeParameter) {
			location.query = frontend.SwipeParameter + "=1"
		}
		location.directoryURL = baseURL + channelPath
		return location, nil
	}
	prefix := cdn.Prefix{ChannelID: r.config.CachedChannelID(request.Channel)}
	pathway := r.config.CDNs[slices.IndexFunc(r.config.CDNs, func(pathway cdn.Pathway) bool { return cdnNamePrefix+pathway.Name == node.Name })]
	if pathway.Signer == nil || !r.isPrivate(request) {
		return channelLocation{directoryURL: baseURL + prefix.String() + channelPath}, nil
	}
	// This verification follows the read of the ID, and so refuses the token of an earlier channel of the name.
	now := time.Now()
	granted, err := r.config.TokenKeys.Verify(request.Token, request.Channel, now)
	if err != nil {
		return location, err
	}
	if granted.ViewerID != "" {
		return location, token.ErrAccessUnknown // The channel has become private since the CDN was selected.
	}
	if granted.ChannelID != 0 {
		prefix.ChannelID = granted.ChannelID
	}
	if prefix.AccessKey, err = r.config.TokenKeys.DeriveCDNAccessKey(request.Token, pathway.Name, request.Channel, prefix.ChannelID); err != nil {
		return location, err
	}
	location.directoryURL, location.query, err = pathway.Signer.SignDirectory(baseURL, prefix, channelPath, cdn.RoundExpiry(granted.Expiry, now))
	return location, err
}

// formatQuery returns the query of the channel's media playlists, with its question mark.
func (l channelLocation) formatQuery(streamQuery string) string {
	switch {
	case l.query == "":
		return streamQuery
	case streamQuery == "":
		return "?" + l.query
	}
	return streamQuery + "&" + l.query
}
