package metadata

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"sync"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	grpcmetadata "google.golang.org/grpc/metadata"

	"vaselka/internal/cluster/topology"
	"vaselka/internal/transport/wire"
)

const protocolVersionHeader = "vaselka-protocol-version"

var protocolVersionText = strconv.Itoa(wire.ProtocolVersion)

// ReleaseGuard keeps the processes of another protocol version from writing to etcd, because they would drop the keys and fields
// that they do not know. Its zero value is ready for use.
type ReleaseGuard struct {
	// registeredBootIDs has the processes that send no version, and have registered with the present one.
	registeredBootIDs sync.Map
}

// AuthorizeWrite returns an error if request changes keys, and its sender, which has role, is not of this protocol version. The
// first release of that version names it only in its registration, so it may write once it has registered. If store cannot be
// read, the error wraps ErrUnavailable.
func (g *ReleaseGuard) AuthorizeWrite(ctx context.Context, role topology.Role, request any, store etcdserverpb.KVServer) error {
	versions := grpcmetadata.ValueFromIncomingContext(ctx, protocolVersionHeader)
	if slices.Contains(versions, protocolVersionText) || len(listWrittenKeys(request)) == 0 {
		return nil
	}
	refusal := fmt.Errorf("refused a node of an incompatible release: the %s has not named the protocol version %d", role, wire.ProtocolVersion)
	secrets := grpcmetadata.ValueFromIncomingContext(ctx, secretHeader)
	if len(versions) > 0 || len(secrets) != 1 {
		return refusal
	}
	bootID := processSecret(secrets[0]).deriveBootID()
	if _, isRegistered := g.registeredBootIDs.Load(bootID); isRegistered {
		return nil
	}
	isCompatibleSender := func(value []byte) bool {
		node := decodeNode(value)
		return node.BootID == bootID && node.ProtocolVersion == wire.ProtocolVersion
	}
	transaction := request.(*etcdserverpb.TxnRequest)
	if slices.ContainsFunc(transaction.Success, func(operation *etcdserverpb.RequestOp) bool {
		put := operation.GetRequestPut()
		return put != nil && (isHistoryCreation(transaction, operation) || isInTables(put.Key, nil, selectNodeTable(role)) && isCompatibleSender(put.Value))
	}) {
		return nil
	}
	roster, err := store.Range(ctx, newRoleRoster(nil, role).buildListRequest())
	if err != nil {
		return fmt.Errorf("%w: %w", ErrUnavailable, err)
	}
	for _, pair := range roster.Kvs {
		if isCompatibleSender(pair.Value) {
			g.registeredBootIDs.Store(bootID, struct{}{})
			return nil
		}
	}
	return refusal
}
