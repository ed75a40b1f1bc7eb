package etcdserver

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestNewRaftStreamEndsABlockedWriteToItsPredecessorOnly(t *testing.T) {
	const messagePath, appendPath = "/raft/stream/message/2", "/raft/stream/msgapp/2"
	var streams raftStreams
	failedNames := make(chan string, 10)
	writeUntilFailure := http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		for data, err := make([]byte, 64<<10), error(nil); err == nil; {
			_, err = writer.Write(data)
		}
		failedNames <- request.URL.RawQuery
	})
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		streams.serveRequest(writeUntilFailure, writer, request)
	}))
	server.Config.ConnContext = addSocketToContext
	server.StartTLS()
	t.Cleanup(server.Close)
	openStream := func(name, path, clusterID string) io.Reader {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, server.URL+path+"?"+name, nil)
		require.NoError(t, err)
		request.Header.Set("X-Etcd-Cluster-ID", clusterID)
		response, err := server.Client().Do(request) //nolint:bodyclose // The end of the context closes it.
		require.NoError(t, err)
		return response.Body
	}
	openStream("first", appendPath, "1")
	others := []io.Reader{openStream("type", messagePath, "1"), openStream("cluster", appendPath, "2")}
	for _, names := range [][2]string{{"second", "first"}, {"third", "second"}} {
		openStream(names[0], appendPath, "1")
		select {
		case name := <-failedNames:
			require.Equal(t, names[1], name)
		case <-time.After(30 * time.Second):
			require.Fail(t, "the write is still blocked", names[1])
		}
	}
	for _, body := range others {
		_, err := io.CopyN(io.Discard, body, 32<<20) // It exceeds the sockets' buffers.
		require.NoError(t, err)
	}
}
