//go:build linux

package edgebench

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"vaselka/internal/cluster/pki"
	"vaselka/internal/lab/experiment/scenario"
	"vaselka/internal/lab/load/livetest"
	"vaselka/internal/transport/aesgcm"
)

func TestViewersReceiveVerifiedPartsFromEachPeer(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, pki.WriteDirectory(directory, []string{"localhost"}))
	files := pki.GetServerFiles(directory)
	roots, err := pki.LoadRoots(files.Authority)
	require.NoError(t, err)
	sourceURL := livetest.StartEdge(t, nil)

	cases, err := ListCases([]string{PeerRoofline, PeerGohlslib}, []string{"http1", "http2-tls"}, []string{"sequential", "hinted"}, []string{"720p"})
	require.NoError(t, err)
	for _, tested := range cases {
		t.Run(fmt.Sprint(tested), func(t *testing.T) {
			if tested.Server == PeerRoofline && tested.Protocol.UsesTLS() && !aesgcm.IsSupported() {
				t.Skip("the processor lacks VAES")
			}
			peer := &server{cluster: &cluster{clientTLSConfig: &tls.Config{RootCAs: roots}}}
			if tested.Server == PeerGohlslib {
				peer.playlistPath = gohlslibPlaylistPath
			}
			peer.address, err = findFreeAddress()
			require.NoError(t, err)
			config, err := json.Marshal(peerConfig{
				Name: tested.Server, Address: peer.address.String(), Protocol: tested.Protocol, Rung: tested.Rung, Files: files, SourceURL: sourceURL,
				LoopCount: 2, // The load must not grow with the machine's core count.
			})
			require.NoError(t, err)
			ctx, cancel := context.WithCancel(t.Context())
			stopped := make(chan error)
			go func() { stopped <- ServePeer(ctx, string(config)) }()
			defer func() { cancel(); <-stopped }()

			require.NoError(t, waitUntilServing(ctx, peer, Trial{Case: tested}))
		})
	}
}

func TestListCasesNamesTheInvalidValue(t *testing.T) {
	http1, hinted, rungs := []string{string(scenario.ProtocolHTTP1)}, []string{"hinted"}, []string{"240p"}
	_, err := ListCases([]string{"apache"}, http1, hinted, rungs)
	require.ErrorContains(t, err, `server is "apache"`)
	_, err = ListCases([]string{"edge"}, []string{"quic"}, hinted, rungs)
	require.ErrorContains(t, err, `protocol is "quic"`)
	_, err = ListCases([]string{"edge"}, http1, []string{"eager"}, rungs)
	require.ErrorContains(t, err, `style is "eager"`)
	_, err = ListCases([]string{"edge"}, http1, hinted, []string{"4k"})
	require.ErrorContains(t, err, `rung is "4k"`)
}
