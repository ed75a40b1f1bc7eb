package metadatatest

import (
	"context"
	"net/url"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/client/pkg/v3/types"
	etcdconfig "go.etcd.io/etcd/server/v3/config"
	"go.etcd.io/etcd/server/v3/embed"
	etcdcore "go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3rpc"
	"go.uber.org/zap"
	"google.golang.org/grpc"

	"vaselka/internal/cluster/metadata/etcdserver"
	"vaselka/internal/cluster/metadata/sharedread"
	"vaselka/internal/cluster/pki"
	"vaselka/internal/transport/memnet"
)

// StartEtcdInMemory is StartConfiguredEtcd for a test within memnet.RunTest. It bypasses package embed, which opens sockets.
// Of the configuration, it uses Name, Certificate, QuotaBytes and Interceptors.
func StartEtcdInMemory(t testing.TB, changes ...func(*etcdserver.Config)) *Etcd {
	t.Helper()
	config, tlsConfig := buildConfig(t, changes...)
	listener, defaults := memnet.Listen(t), embed.NewConfig()
	urls := []url.URL{{Scheme: "https", Host: etcdserver.AnyLoopbackPort}}
	server, err := etcdcore.NewServer(etcdconfig.ServerConfig{
		Name: config.Name, DataDir: config.DataDirectory, QuotaBackendBytes: config.QuotaBytes, Logger: zap.NewNop(),
		ClientURLs: urls, PeerURLs: urls, InitialPeerURLsMap: types.URLsMap{config.Name: urls}, InitialClusterToken: config.Name, NewCluster: true,
		TickMs: 50, ElectionTicks: 10, InitialElectionTickAdvance: true, PreVote: true,
		SnapshotCount: defaults.SnapshotCount, SnapshotCatchUpEntries: defaults.SnapshotCatchUpEntries,
		MaxTxnOps: defaults.MaxTxnOps, MaxRequestBytes: defaults.MaxRequestBytes, MaxConcurrentStreams: defaults.MaxConcurrentStreams,
		AuthToken: defaults.AuthToken, BcryptCost: defaults.BcryptCost, MaxLearners: defaults.MaxLearners,
		WarningApplyDuration: defaults.WarningApplyDuration, WarningUnaryRequestDuration: embed.DefaultWarningUnaryRequestDuration,
		V2Deprecation: defaults.V2DeprecationEffective(), ServerFeatureGate: defaults.ServerFeatureGate,
	})
	require.NoError(t, err)
	server.Start()
	options := slices.Concat(config.Interceptors, sharedread.NewInterceptors(func() *etcdcore.EtcdServer { return server }))
	rpcServer := v3rpc.Server(server, tlsConfig, delayRequest, options...)
	stop := sync.OnceFunc(func() {
		rpcServer.Stop()
		server.Stop()
	})
	t.Cleanup(stop)
	<-server.ReadyNotify()
	go func() { _ = rpcServer.Serve(listener) }()
	return &Etcd{
		Server: &embed.Etcd{Server: server}, Stop: stop, Address: listener.Addr().String(), Certificate: config.Certificate, TLSConfig: tlsConfig,
		dialOptions: []grpc.DialOption{grpc.WithContextDialer(memnet.Dial)},
	}
}

// delayRequest advances the fake clock during each request. Caches compare times to order a confirmation and a write.
func delayRequest(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
	time.Sleep(time.Millisecond)
	return handle(ctx, request)
}

// WithQuota sets etcd's quota.
func WithQuota(quotaBytes int64) func(*etcdserver.Config) {
	return func(config *etcdserver.Config) { config.QuotaBytes = quotaBytes }
}

// WithCertificate makes the clients of another member trust this one.
func WithCertificate(certificate pki.Files) func(*etcdserver.Config) {
	return func(config *etcdserver.Config) { config.Certificate = certificate }
}
