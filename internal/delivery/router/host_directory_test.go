package router

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"vaselka/internal/cluster/status"
	"vaselka/internal/cluster/topology"
)

type nodesByRole map[topology.Role][]topology.Node

func (n nodesByRole) ListNodes(role topology.Role) []topology.Node { return n[role] }

func extractLoad(report *status.Report) *status.Load {
	if report == nil {
		return nil
	}
	return report.ExtractLoad()
}

func TestHostDirectory(t *testing.T) {
	findReport := func(nodeName string) *status.Report {
		return map[string]*status.Report{
			"healthy":  {},
			"draining": {AudienceTokens: map[string]string{"token": "shop"}},
			"edge-1":   {Channels: map[string]status.Channel{"shop": {ViewerCount: 3}, "other": {ViewerCount: 100}}},
			"edge-2":   {Channels: map[string]status.Channel{"shop": {ViewerCount: 4}}},
		}[nodeName]
	}
	directory := HostDirectory{FindIngestReport: findReport, FindEdgeLoad: func(name string) *status.Load { return extractLoad(findReport(name)) }, Directory: nodesByRole{
		topology.RoleEdge: {{Name: "edge-1"}, {Name: "edge-2"}, {Name: "edge-3"}},
		topology.RoleIngest: {
			{Name: "draining", IngestAddress: "a:1935", IsDraining: true}, {Name: "healthy", IngestAddress: "b:1935"}, {Name: "silent", IngestAddress: "c:1935"},
		},
	}}
	for _, channel := range []string{"shop", "other", "third"} {
		assert.Equal(t, []string{"https://b:1935/whip?channel=" + channel, "https://c:1935/whip?channel=" + channel}, directory.listEndpoints(channel, true).WHIPURLs)
	}
	assert.Equal(t, &hostAudience{ViewerCount: 7, CanDeliver: true}, directory.describeAudience("shop", "token"))
	assert.Nil(t, directory.describeAudience("shop", ""))
	assert.Nil(t, directory.describeAudience("other", "token"))

	for name, report := range map[string]*status.Report{"silent edges": nil, "stale edges": {Channels: map[string]status.Channel{"shop": {IsStale: true}}}} {
		directory.FindEdgeLoad = func(string) *status.Load { return extractLoad(report) }
		assert.Equal(t, &hostAudience{}, directory.describeAudience("shop", "token"), name)
	}
}
