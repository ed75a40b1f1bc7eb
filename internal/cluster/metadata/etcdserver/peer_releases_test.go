package etcdserver

import (
	"context"
	"io"
	"net"
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

const peerAddress = "127.0.0.1:7000"

func newAdmittedPeer() *peerReleases {
	releases := newPeerReleases()
	releases.beginProbe(peerAddress)(true)
	<-releases.changes
	return releases
}

func TestEndOfAConnectionExpiresThePeersReleaseAtOnce(t *testing.T) {
	releases := newAdmittedPeer()
	local, remote := net.Pipe()
	require.NoError(t, remote.Close())
	_, err := monitoredConn{local, peerAddress, releases}.Read(make([]byte, 1))
	require.ErrorIs(t, err, io.EOF)
	require.Len(t, releases.changes, 1)
	require.Equal(t, releaseExpired, releases.getRecord(peerAddress).release)
}

func TestAnswerOfAnEndedProcessDoesNotAdmitItsSuccessor(t *testing.T) {
	releases := newAdmittedPeer()
	recordAnswer := releases.beginProbe(peerAddress)
	releases.recordFailure(peerAddress, syscall.ECONNREFUSED)
	recordAnswer(true)
	require.Equal(t, releaseExpired, releases.getRecord(peerAddress).release)
	releases.beginProbe(peerAddress)(true)
	require.Equal(t, releaseCompatible, releases.getRecord(peerAddress).release)
}

func TestSlowPeerStaysAdmittedAndIsProbedAgain(t *testing.T) {
	releases := newAdmittedPeer()
	for _, err := range []error{nil, os.ErrDeadlineExceeded, context.DeadlineExceeded, context.Canceled, net.ErrClosed} {
		releases.recordFailure(peerAddress, err)
	}
	local, _ := net.Pipe()
	require.NoError(t, monitoredConn{local, peerAddress, releases}.Close())
	require.Equal(t, peerRecord{release: releaseCompatible, needsProbe: true}, releases.getRecord(peerAddress))
	releases.beginProbe(peerAddress)(true)
	require.False(t, releases.getRecord(peerAddress).needsProbe)
}
