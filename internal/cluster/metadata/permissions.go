package metadata

import (
	"context"
	"encoding/json"
	"fmt"
	"path"
	"slices"
	"strings"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	grpcmetadata "google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"

	"vaselka/internal/cluster/pki"
	"vaselka/internal/cluster/topology"
)

const maxRegistrationSize = 2 << 10

// RunningNodes returns the selected nodes of a role that are known to be running, and are not draining.
type RunningNodes func(role topology.Role, isSelected func(topology.Node) bool) []topology.Node

// AuthorizeOwner returns an error if a request of role would replace or remove the registration of another process
// that is running.
func (listRunning RunningNodes) AuthorizeOwner(ctx context.Context, role topology.Role, request any) error {
	names := ListWrittenNodeNames(role, request)
	revocation, isRevocation := request.(*etcdserverpb.LeaseRevokeRequest)
	if len(names) == 0 && !isRevocation {
		return nil
	}
	for _, node := range listRunning(role, func(node topology.Node) bool {
		return slices.Contains(names, node.Name) || revocation.GetID() == deriveLeaseID(role, node.BootID)
	}) {
		if !isSentBy(ctx, node) {
			return fmt.Errorf("the %s %q is running at %s, and only that process may change its registration", role, node.Name, node.PeerAddress)
		}
	}
	return nil
}

// AuthorizeNamedNode returns an error if identity is bound to a name, and a request writes the keys of another node or uses the lease of
// another process.
func AuthorizeNamedNode(ctx context.Context, identity pki.Identity, request any) error {
	if identity.Name == "" {
		return nil
	}
	for _, name := range ListWrittenNodeNames(identity.Role, request) {
		if err := identity.AuthorizeName(name); err != nil {
			return err
		}
	}
	var leaseID int64
	switch request := request.(type) {
	case *etcdserverpb.LeaseGrantRequest:
		leaseID = request.ID
	case *etcdserverpb.LeaseKeepAliveRequest:
		leaseID = request.ID
	case *etcdserverpb.LeaseRevokeRequest:
		leaseID = request.ID
	default:
		return nil
	}
	if secrets := grpcmetadata.ValueFromIncomingContext(ctx, secretHeader); len(secrets) != 1 || leaseID != deriveLeaseID(identity.Role, processSecret(secrets[0]).deriveBootID()) {
		return fmt.Errorf("%v may not use the lease %x of another process", identity, leaseID)
	}
	return nil
}

// ListWrittenNodeNames returns the names of the nodes of role whose registration or roster key a request writes.
func ListWrittenNodeNames(role topology.Role, request any) (names []string) {
	for _, key := range listWrittenKeys(request) {
		if isInTables(key, nil, selectNodeTable(role), selectRosterTable(role)) {
			names = append(names, path.Base(string(key)))
		}
	}
	return names
}

// MeasureWrite returns about how many bytes a request adds to etcd's history, which is 0 for one that only reads.
func MeasureWrite(request any) int {
	const overhead = 128
	switch request.(type) {
	case *etcdserverpb.LeaseGrantRequest, *etcdserverpb.LeaseRevokeRequest:
		return overhead
	}
	if keyCount := len(listWrittenKeys(request)); keyCount > 0 {
		return keyCount*overhead + proto.Size(request.(proto.Message))
	}
	return 0
}

func listWrittenKeys(request any) (keys [][]byte) {
	transaction, _ := request.(*etcdserverpb.TxnRequest)
	for _, operation := range slices.Concat(transaction.GetSuccess(), transaction.GetFailure()) {
		if put := operation.GetRequestPut(); put != nil {
			keys = append(keys, put.Key)
		} else if deletion := operation.GetRequestDeleteRange(); deletion != nil {
			keys = append(keys, deletion.Key)
		}
	}
	return keys
}

// Permissions names the tables that a role may read, and those that it may read and write.
type Permissions struct {
	ReadTables, WriteTables []string
}

// Authorize returns an error unless a message of etcd's gRPC API stays within the permissions, or is part of a probe or
// of the Registration of a node of role. If store cannot be read, the error wraps ErrUnavailable.
func (p Permissions) Authorize(ctx context.Context, role topology.Role, request any, store etcdserverpb.KVServer) error {
	if _, isStatus := request.(*etcdserverpb.StatusRequest); isStatus && role == topology.RoleOrigin {
		return nil // Its SpaceMonitor limits the cues of encoders.
	}
	switch request := request.(type) {
	case *etcdserverpb.RangeRequest:
		return p.authorizeRead(role, request)
	case *etcdserverpb.WatchRequest:
		if creation := request.GetCreateRequest(); creation != nil {
			return p.authorizeRead(role, creation)
		}
		return nil
	case *etcdserverpb.TxnRequest:
		return p.authorizeTransaction(ctx, role, request, store)
	case *etcdserverpb.LeaseGrantRequest:
		if request.TTL > int64(leaseDuration.Seconds()) {
			return fmt.Errorf("the role %s may not have a lease of %d s, expected at most %v", role, request.TTL, leaseDuration)
		}
		return authorizeLease(role, request.ID)
	case *etcdserverpb.LeaseKeepAliveRequest:
		return authorizeLease(role, request.ID)
	case *etcdserverpb.LeaseRevokeRequest:
		return authorizeLease(role, request.ID)
	case *etcdserverpb.LeaseTimeToLiveRequest:
		return authorizeLease(topology.RoleOrigin, request.ID) // Every role may read the registrations of origins.
	default:
		return fmt.Errorf("the role %s may not send a %T", role, request)
	}
}

func (p Permissions) authorizeTransaction(ctx context.Context, role topology.Role, transaction *etcdserverpb.TxnRequest, store etcdserverpb.KVServer) (err error) {
	for _, comparison := range transaction.Compare {
		if err := p.authorizeTransactionRead(role, comparison); err != nil {
			return err
		}
	}
	for _, operation := range slices.Concat(transaction.Success, transaction.Failure) {
		switch read, put, deletion := operation.GetRequestRange(), operation.GetRequestPut(), operation.GetRequestDeleteRange(); {
		case read != nil:
			err = p.authorizeTransactionRead(role, read)
		case put != nil && isInTables(put.Key, nil, selectNodeTable(role)):
			err = authorizeRegistration(ctx, role, put, store)
		case put != nil && isInTables(put.Key, nil, selectRosterTable(role)):
			_, err = authorizeNodeValue(role, selectRosterTable(role), put)
		case put != nil:
			if !isInTables(put.Key, nil, p.WriteTables...) && !isHistoryCreation(transaction, operation) {
				err = fmt.Errorf("the role %s may not write the etcd key %.200q", role, put.Key)
			}
		case deletion != nil:
			isRosterKey := len(deletion.RangeEnd) == 0 && isInTables(deletion.Key, nil, selectRosterTable(role))
			if !isRosterKey && !isInTables(deletion.Key, deletion.RangeEnd, p.WriteTables...) {
				err = fmt.Errorf("the role %s may not delete the etcd key %.200q", role, deletion.Key)
			}
		default:
			err = fmt.Errorf("the role %s may not nest transactions", role)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

type keyRange interface {
	GetKey() []byte
	GetRangeEnd() []byte
}

// authorizeTransactionRead excludes the outputs, because a transaction passes no filter, and its comparisons could search for a value.
func (p Permissions) authorizeTransactionRead(role topology.Role, keys keyRange) error {
	if isInTables(keys.GetKey(), nil, outputsTableName) {
		return fmt.Errorf("the role %s may not read the etcd key %.200q in a transaction", role, keys.GetKey())
	}
	return p.authorizeRead(role, keys)
}

func (p Permissions) authorizeRead(role topology.Role, keys keyRange) error {
	key, end := keys.GetKey(), keys.GetRangeEnd()
	if isInTables(key, end, historyTableName, revokedCertificatesTableName) || isInTables(key, end, p.ReadTables...) || isInTables(key, end, p.WriteTables...) ||
		len(end) == 0 && isInTables(key, nil, selectNodeTable(role)) {
		return nil
	}
	return fmt.Errorf("the role %s may not read the etcd keys from %.200q to %.200q", role, key, end)
}

// isInTables reports whether one table has all keys from key to the exclusive end, which is empty for a single key.
func isInTables(key, end []byte, tableNames ...string) bool {
	return slices.ContainsFunc(tableNames, func(name string) bool {
		// "0" follows "/". The lower bound on end excludes "\x00", which etcd takes as no bound.
		first, limit := keyPrefix+name+"/", keyPrefix+name+"0"
		return strings.HasPrefix(string(key), first) && (len(end) == 0 || string(end) >= first && string(end) <= limit)
	})
}

func authorizeLease(role topology.Role, leaseID int64) error {
	if leaseID&leaseTagMask != leaseTags[role] {
		return fmt.Errorf("the role %s may not use the lease %x", role, leaseID)
	}
	return nil
}

// isHistoryCreation reports whether operation writes the history ID on the condition that there is none.
func isHistoryCreation(transaction *etcdserverpb.TxnRequest, operation *etcdserverpb.RequestOp) bool {
	isAbsent, put := NewTable[string](nil, historyTableName).buildComparison(historyKey, 0), operation.GetRequestPut()
	return slices.Equal(put.Key, isAbsent.Key) && put.Lease == 0 && slices.Contains(transaction.Success, operation) &&
		len(transaction.Compare) == 1 && proto.Equal(transaction.Compare[0], isAbsent)
}

// authorizeNodeValue permits a node of role, under its own name.
func authorizeNodeValue(role topology.Role, tableName string, put *etcdserverpb.PutRequest) (topology.Node, error) {
	node := decodeNode(put.Value)
	if node.Role != role || strings.Contains(node.Name, "/") || string(put.Key) != keyPrefix+tableName+"/"+node.Name {
		return node, fmt.Errorf("the role %s may not register the node %.200q with the role %.20q at the etcd key %.200q", role, node.Name, node.Role, put.Key)
	}
	if len(put.Value) > maxRegistrationSize {
		return node, fmt.Errorf("the role %s may not register %d bytes, expected at most %d", role, len(put.Value), maxRegistrationSize)
	}
	return node, nil
}

// authorizeRegistration permits a leased node of role, unless a node of another role has its name.
func authorizeRegistration(ctx context.Context, role topology.Role, put *etcdserverpb.PutRequest, store etcdserverpb.KVServer) error {
	node, err := authorizeNodeValue(role, selectNodeTable(role), put)
	if err != nil {
		return err
	}
	for _, tableName := range []string{upstreamTableName, otherTableName} {
		existing, err := store.Range(ctx, &etcdserverpb.RangeRequest{Key: []byte(keyPrefix + tableName + "/" + node.Name)})
		if err != nil {
			return fmt.Errorf("%w: %w", ErrUnavailable, err)
		}
		if len(existing.Kvs) > 0 && decodeNode(existing.Kvs[0].Value).Role != role {
			return fmt.Errorf("the role %s may not register the name %q, which a node of another role has", role, node.Name)
		}
	}
	return authorizeLease(role, put.Lease)
}

// decodeNode returns a node without a role if value is not a registration.
func decodeNode(value []byte) topology.Node {
	var stored envelope[topology.Node]
	if json.Unmarshal(value, &stored) != nil || stored.Version != formatVersion {
		return topology.Node{}
	}
	return stored.Value
}
