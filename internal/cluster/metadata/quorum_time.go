package metadata

import (
	"context"
	"fmt"
	"strings"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	grpcmetadata "google.golang.org/grpc/metadata"
)

// quorumAgeHeader, in the reply to a serializable read, is the time since a majority of the members was last known to run.
const quorumAgeHeader = "vaselka-quorum-age"

// ReportQuorumAge adds age to the reply of the request that ctx belongs to.
func ReportQuorumAge(ctx context.Context, age time.Duration) {
	_ = grpc.SetHeader(ctx, grpcmetadata.Pairs(quorumAgeHeader, age.String())) // Without it, the client waits for a linearizable read.
}

// ReadQuorumTime returns a time at or after which a majority of the members ran, and reached the nearest one. Unlike a linearizable
// read, it takes no round trip to another region. It proves nothing about any value, and fails at a member of an earlier release.
func (c *Client) ReadQuorumTime(ctx context.Context) (time.Time, error) {
	startedAt, request := time.Now(), c.buildPingRequest()
	result := raceRequests(ctx, c, func(ctx context.Context, member *member) (header grpcmetadata.MD, err error) {
		var response *etcdserverpb.TxnResponse
		if response, err = member.Txn(ctx, request, grpc.Header(&header)); err == nil {
			err = c.checkLocalResponse(response)
		}
		return header, err
	})
	if result.err != nil {
		return time.Time{}, fmt.Errorf("%w: %w", ErrUnavailable, result.err)
	}
	age, err := time.ParseDuration(strings.Join(result.response[quorumAgeHeader], ""))
	if err != nil {
		return time.Time{}, fmt.Errorf("header %s: %w", quorumAgeHeader, err)
	}
	return startedAt.Add(-age), nil
}
