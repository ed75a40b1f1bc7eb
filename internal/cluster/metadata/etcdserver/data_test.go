package etcdserver

import (
	"bufio"
	"bytes"
	"io"
	"log/slog"
	"os"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/embed"
	"golang.org/x/sync/errgroup"

	"vaselka/internal/cluster/metadata/witness"
	"vaselka/internal/cluster/pki"
	"vaselka/internal/cluster/topology"
)

// copyFixture has a stopped member that lacks the key "later", and a copy of newer data that has it.
type copyFixture struct {
	config    Config
	directory dataDirectory
	own       raftLog
	content   []byte
}

func startReadyServer(t *testing.T, config Config) *embed.Etcd {
	server, err := Start(config)
	require.NoError(t, err)
	<-server.Server.ReadyNotify()
	return server
}

func newCopyFixture(t *testing.T) *copyFixture {
	certificates := t.TempDir()
	require.NoError(t, pki.WriteDirectory(certificates, nil))
	f := &copyFixture{directory: dataDirectory(t.TempDir())}
	f.config = Config{
		Name: "test", DataDirectory: string(f.directory), Members: map[string]string{"test": AnyLoopbackPort}, ClientListen: AnyLoopbackPort,
		Certificate: pki.GetRoleFiles(certificates, topology.RoleControl), Logger: slog.New(slog.DiscardHandler),
	}
	startReadyServer(t, f.config).Close()
	data, err := f.directory.readStoredData()
	require.NoError(t, err)
	f.own = data.raftLog

	sourceConfig := f.config
	sourceConfig.DataDirectory = t.TempDir()
	source := startReadyServer(t, sourceConfig)
	defer source.Close()
	_, err = source.Server.Put(t.Context(), &etcdserverpb.PutRequest{Key: []byte("later")})
	require.NoError(t, err)
	// After this many entries etcd takes a snapshot, so the copy starts in the middle of the log.
	var writes errgroup.Group
	writes.SetLimit(500)
	for range source.Server.Cfg.SnapshotCount + 1000 {
		writes.Go(func() error {
			_, err := source.Server.Put(t.Context(), &etcdserverpb.PutRequest{Key: []byte("other")})
			return err
		})
	}
	require.NoError(t, writes.Wait())
	var content bytes.Buffer
	require.NoError(t, dataDirectory(sourceConfig.DataDirectory).writeCopy(&content, source.Server.Backend()))
	f.content = content.Bytes()
	return f
}

func (f *copyFixture) hasLaterKey(t *testing.T) bool {
	server := startReadyServer(t, f.config)
	defer server.Close()
	response, err := server.Server.Range(t.Context(), &etcdserverpb.RangeRequest{Key: []byte("later")})
	require.NoError(t, err)
	return response.Count == 1
}

func TestFailedCopyLeavesTheData(t *testing.T) {
	t.Parallel()
	f := newCopyFixture(t)
	for _, length := range []int{0, 1, 100, len(f.content) - 1} {
		truncated := io.MultiReader(bytes.NewReader(f.content[:length]), iotest.ErrReader(io.ErrUnexpectedEOF))
		require.Error(t, f.directory.installCopy(bufio.NewReader(truncated), f.own, witness.MemberState{}), length)
	}
	require.ErrorContains(t, f.directory.installCopy(bufio.NewReader(bytes.NewReader(f.content)), f.own, witness.MemberState{LogEnd: witness.Position{Term: 9}}), "expected at least")
	require.False(t, f.hasLaterKey(t))
}

func TestInstallationOfACopyContinuesAfterACrash(t *testing.T) {
	t.Parallel()
	f := newCopyFixture(t)
	require.NoError(t, f.directory.installCopy(bufio.NewReader(bytes.NewReader(f.content)), f.own, witness.MemberState{LogEnd: f.own.getEnd()}))
	data, err := f.directory.readStoredData()
	require.NoError(t, err)
	require.Positive(t, data.snapshot.GetIndex())
	for _, undoneRenameCount := range []int{1, 2} {
		require.NoError(t, os.Rename(f.directory.getPath("member"), f.directory.getPath("member-next")))
		if undoneRenameCount == 2 {
			require.NoError(t, os.Rename(f.directory.getPath("member-replaced"), f.directory.getPath("member")))
		}
		require.NoError(t, f.directory.completeInstallation())
		require.True(t, f.hasLaterKey(t))
	}
}
