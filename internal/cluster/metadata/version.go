package metadata

import (
	"context"
	"fmt"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
)

// Releases of earlier series can report a watch's progress ahead of its events, which would confirm a stale cache.
const minEtcdMajorVersion, minEtcdMinorVersion = 3, 6

// CheckVersion waits for a member to answer, and returns an error if its version is too old. It returns nil when ctx ends.
func (c *Client) CheckVersion(ctx context.Context) error {
	for {
		response, _, err := callMembers(ctx, c, func(ctx context.Context, member *member) (*etcdserverpb.StatusResponse, error) {
			return member.Status(ctx, &etcdserverpb.StatusRequest{})
		})
		if err == nil {
			return validateVersion(response.Version)
		}
		if !sleepWithJitter(ctx, retryDelay) {
			return nil
		}
	}
}

func validateVersion(version string) error {
	var major, minor int
	_, err := fmt.Sscanf(version, "%d.%d", &major, &minor)
	if err != nil || major < minEtcdMajorVersion || major == minEtcdMajorVersion && minor < minEtcdMinorVersion {
		return fmt.Errorf("etcd has version %q, expected %d.%d or later", version, minEtcdMajorVersion, minEtcdMinorVersion)
	}
	return nil
}
