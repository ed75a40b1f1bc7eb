package launcher

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestRaftPortsSurviveAChangeOfBasePort(t *testing.T) {
	first, second := Config{}.buildNodes(), Config{}.buildNodes()
	raftPorts, err := assignFreeRange(first, nil)
	require.NoError(t, err)
	// The new range overlaps the pinned ports.
	_, err = assignRange(second, raftPorts["control-1"]-1, raftPorts)
	require.NoError(t, err)

	isAssigned := make(map[string]bool)
	for index, node := range second {
		assert.Equal(t, first[index].GetAddress("raft"), node.GetAddress("raft"))
		for _, address := range node.addresses {
			assert.False(t, isAssigned[address], "%s is assigned twice", address)
			isAssigned[address] = true
		}
	}
	assert.Len(t, isAssigned, 40, "the help text of `vaselka up` states this number")
}

func TestBasePortOutOfRange(t *testing.T) {
	assert.ErrorContains(t, assignAddresses(Config{}.buildNodes(), 70000, t.TempDir()), "base port 70000")
}
