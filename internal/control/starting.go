package control

import (
	"net/http"

	"vaselka/internal/control/admin"
)

var errStarting = &admin.Error{StatusCode: http.StatusServiceUnavailable, Message: "this control node is starting, and waits for etcd and the nodes' reports", IsStarting: true}

// StartServing enables the API and the cluster's metrics. The caller has loaded the tables and the reports, without which
// healthy nodes would appear as failed.
func (a *API) StartServing() {
	if a.Registerer != nil {
		a.Registerer.MustRegister(clusterCollector{a})
	}
	a.isServing.Store(true)
}
