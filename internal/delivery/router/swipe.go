package router

import (
	"math/rand/v2"
	"slices"
	"strings"
)

const (
	// fromParameter is the URL of the edge to which a viewer who changes the channel is connected.
	fromParameter = "from"
	// minStayingViewersPerEdge is the audience, over the number of edges, from which any edge takes a channel for the viewers
	// who swipe to it. journal/swipes.md compares other values.
	minStayingViewersPerEdge = 100
	// maxStayingShareDifference is how much less spare capacity than the selected edge the viewer's own may have.
	maxStayingShareDifference = 0.15
)

// keepEdge returns drawn, or the edge at fromURL with its backup if the viewer should keep its connection there.
func (s *edgeSet) keepEdge(drawn []*edgeLoad, fromURL string, random *rand.Rand) []*edgeLoad {
	if len(drawn) == 0 || fromURL == "" {
		return drawn
	}
	kept, viewerCount := s.fleet.findEdgeByURL(fromURL), 0
	for _, subscriber := range s.subscribers {
		viewerCount += subscriber.ViewerCount
	}
	// An unwatched channel needs one subscription anywhere, so its first viewer's edge is the edge of those who follow.
	isFirst := len(s.subscribers) == 0 && s.size == 1
	if first := s.fleet.findEdge(s.firstEdgeName); isFirst && first != nil {
		kept = first
	}
	if kept == nil || s.computePenalty(kept) > s.computePenalty(drawn[0]) || kept.spareShare() < drawn[0].spareShare()-maxStayingShareDifference {
		return drawn
	}
	if isFirst {
		s.firstEdgeName = kept.node.Name
	} else if !slices.Contains(s.members, kept) && viewerCount < minStayingViewersPerEdge*len(s.fleet.edges) {
		return drawn
	}
	return s.addBackup(kept, random)
}

// findEdgeByURL returns nil if no monitored edge has that URL.
func (f *fleet) findEdgeByURL(url string) *edgeLoad {
	url = trimDefaultPort(url)
	for index := range f.edges {
		if node := f.edges[index].node; url == trimDefaultPort(node.URL) || url == trimDefaultPort(node.TLSURL) {
			return &f.edges[index]
		}
	}
	return nil
}

func trimDefaultPort(url string) string {
	if strings.HasPrefix(url, "https:") {
		return strings.TrimSuffix(url, ":443")
	}
	return strings.TrimSuffix(url, ":80")
}
