package metadata

import (
	"context"
	"fmt"
	"net/http"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
)

// readSizeMetrics returns a status with only DbSizeInUse and DbSizeQuota, from the /metrics of any one member.
func (c *Client) readSizeMetrics(ctx context.Context) (*etcdserverpb.StatusResponse, error) {
	status, _, err := callMembers(ctx, c, func(ctx context.Context, member *member) (*etcdserverpb.StatusResponse, error) {
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+member.address+"/metrics", nil)
		if err != nil {
			return nil, err
		}
		response, err := c.httpTransport.RoundTrip(request)
		if err != nil {
			return nil, err
		}
		defer response.Body.Close()
		parser := expfmt.NewTextParser(model.UTF8Validation)
		families, err := parser.TextToMetricFamilies(response.Body)
		if err != nil {
			return nil, fmt.Errorf("parse %s with status %d: %w", request.URL, response.StatusCode, err)
		}
		used, quota := families["etcd_mvcc_db_total_size_in_use_in_bytes"].GetMetric(), families["etcd_server_quota_backend_bytes"].GetMetric()
		if len(used) == 0 || len(quota) == 0 {
			return nil, fmt.Errorf("%s lacks the database's size or quota", request.URL)
		}
		return &etcdserverpb.StatusResponse{DbSizeInUse: int64(used[0].GetGauge().GetValue()), DbSizeQuota: int64(quota[0].GetGauge().GetValue())}, nil
	})
	return status, err
}
