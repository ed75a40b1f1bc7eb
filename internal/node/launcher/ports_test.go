package launcher

import (
	"net"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestRaftPortsSurviveAChangeOfBasePort(t *testing.T) {
	first, second := Config{}.buildNodes(nil), Config{}.buildNodes(nil)
	raftPorts, reservation, err := assignFreeRange(first, nil)
	require.NoError(t, err)
	defer reservation.release()
	// The new range overlaps the pinned ports, and gives them to other listeners unless it skips them.
	slices.Reverse(second)
	_, err = assignRange(second, reservation[0].LocalAddr().(*net.UDPAddr).Port, raftPorts)
	slices.Reverse(second)
	require.NoError(t, err)

	isAssigned := make(map[string]bool)
	for index, node := range second {
		assert.Equal(t, first[index].Address("raft"), node.Address("raft"))
		for _, address := range node.addresses {
			assert.False(t, isAssigned[address], "%s is assigned twice", address)
			isAssigned[address] = true
		}
	}
	assert.Len(t, isAssigned, 40, "the help text of `vaselka up` states this number")
}

func TestBasePortOutOfRange(t *testing.T) {
	_, err := assignAddresses(Config{}.buildNodes(nil), 70000, t.TempDir())
	assert.ErrorContains(t, err, "base port 70000")
}

// Without reservations, two of 30 ranges would overlap in 98% of runs.
func TestClustersThatHaveNotStartedShareNoPort(t *testing.T) {
	isAssigned := make(map[string]bool)
	for range 30 {
		nodes := Config{}.buildNodes(nil)
		reservation, err := assignAddresses(nodes, 0, t.TempDir())
		require.NoError(t, err)
		t.Cleanup(reservation.release)
		for _, node := range nodes {
			for _, address := range node.addresses {
				require.False(t, isAssigned[address], "%s is assigned twice", address)
				isAssigned[address] = true
			}
		}
	}
}

func TestCandidatePortsAreNotEphemeral(t *testing.T) {
	for ephemeral, expected := range map[portRange]portRange{
		{32768, 60999}: {23768, 32767},
		{16384, 65535}: {10000, 16383},
		{1024, 60999}:  {61000, 65535},
		{1024, 65535}:  {10000, 65535},
	} {
		assert.Equal(t, expected, selectCandidatePorts(ephemeral), "ephemeral ports %v", ephemeral)
	}
}
