package control

import (
	"net/http"

	"vaselka/internal/control/admin"
)

// WriteStarting answers a request to a control node that has not yet loaded the cluster's state.
func WriteStarting(writer http.ResponseWriter) {
	writer.Header().Set("Retry-After", "1")
	writeError(writer, &admin.Error{StatusCode: http.StatusServiceUnavailable, Message: admin.StartingMessage})
}
