package control

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"

	"vaselka/internal/control/admin"
)

// minWitnessTimeout remains for etcd's witnesses after a change that has used up confirmationTimeout, as a restore can.
const minWitnessTimeout = time.Second

// EtcdMember is this node's etcdserver.Member.
type EtcdMember interface {
	ConfirmChanges(context.Context) error
	RemoveNode(ctx context.Context, name string) (isFound bool, err error)
	RemoveOnlyPeer(ctx context.Context, name string) (isRemoved bool)
}

// confirmOutcome makes the outcome of a change pending until etcd's witnesses have stored it. That includes the 404 and 409
// from which a repeated request learns that the first one has succeeded.
func (a *API) confirmOutcome(request *http.Request, route route, startedAt time.Time, result any, err error) (any, error) {
	isChange := request.Method != http.MethodGet && !strings.HasSuffix(route.pattern, "/tokens") && !strings.HasSuffix(route.pattern, "/defragment")
	refusal, isRefusal := errors.AsType[*admin.Error](err)
	isRepetition := isRefusal && (refusal.StatusCode == http.StatusConflict && route.statusCode == http.StatusCreated && route.scope != admin.ScopeCues ||
		refusal.StatusCode == http.StatusNotFound && request.Method == http.MethodDelete)
	if a.EtcdMember == nil || !isChange || err != nil && !isRepetition {
		return result, err
	}
	ctx, cancel := context.WithTimeout(request.Context(), max(minWitnessTimeout, confirmationTimeout-time.Since(startedAt)))
	defer cancel()
	cause := a.EtcdMember.ConfirmChanges(ctx)
	if cause == nil {
		return result, err
	}
	if pendingResult, canBePending := markPending(result); canBePending && (err == nil || request.Method == http.MethodDelete) {
		a.Logger.Warn("a change is pending", "error", cause)
		return pendingResult, newPendingError("the change is recorded, but %v", cause)
	}
	return nil, fmt.Errorf("the outcome is not confirmed: %w", cause)
}

func markPending(result any) (_ any, canBePending bool) {
	switch result := result.(type) {
	case noBody:
		return result, true
	case admin.Channel:
		result.IsPending = true
		return result, true
	case admin.IssuedKey:
		result.IsPending = true
		return result, true
	case admin.Cue:
		result.IsPending = true
		return result, true
	}
	return result, false
}
