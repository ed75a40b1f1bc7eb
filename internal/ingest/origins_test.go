package ingest

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"vaselka/internal/cluster/topology"
)

type originList []topology.Node

func (l originList) ListNodes(topology.Role) []topology.Node { return l }

func TestHostsUseAnotherRegionOnlyIfTheirsHasNoOrigin(t *testing.T) {
	origins := originList{{Name: "a1", Region: "a"}, {Name: "a2", Region: "a"}, {Name: "b1", Region: "b"}, {Name: "c1", Region: "c", IsDraining: true}}
	for region, expected := range map[string]originList{"a": origins[:2], "b": origins[2:3], "c": origins[:3]} {
		server := new(Server)
		server.Self.Region, server.Directory = region, origins
		assert.ElementsMatch(t, expected, server.listOrigins("shop"), region)
	}
}
