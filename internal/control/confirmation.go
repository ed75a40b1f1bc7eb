package control

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"vaselka/internal/cluster/topology"
	"vaselka/internal/control/admin"
	"vaselka/internal/origin"
	"vaselka/internal/transport/wait"
)

// The API answers success only for a change that no failure can undo, and otherwise says that it is pending.
// See journal/confirmed-changes.md.

const (
	// confirmationTimeout outlasts a takeover, so that a request made during one reaches the new writer.
	confirmationTimeout = 5 * time.Second
	// responseMargin is the part of confirmationTimeout that is left for the response.
	responseMargin = 100 * time.Millisecond
	retryDelay     = 50 * time.Millisecond
)

func newPendingError(format string, arguments ...any) error {
	pending := newError(http.StatusAccepted, "pending: "+format, arguments...)
	pending.IsPending = true
	return pending
}

// withResponseDeadline bounds all steps of a request together, so that it is answered within confirmationTimeout.
func withResponseDeadline(request *http.Request) (*http.Request, context.CancelFunc) {
	ctx, cancel := context.WithTimeout(request.Context(), confirmationTimeout-responseMargin)
	return request.WithContext(ctx), cancel
}

// successTimeKey is the context key of a *time.Time before which a request must not get a success status.
type successTimeKey struct{}

// delaySuccess holds the success status of the request of ctx until successTime. That wait cannot fail, so the response deadline
// excludes it: between distant regions, both together would exceed the deadline in every repetition.
func delaySuccess(ctx context.Context, successTime time.Time) {
	*ctx.Value(successTimeKey{}).(*time.Time) = successTime
}

// runAndConfirm returns a change's outcome once that is certain. Any outcome but a success is known within the response deadline.
func (a *API) runAndConfirm(request *http.Request, route route) (any, error) {
	var successTime time.Time
	clientCtx := context.WithValue(request.Context(), successTimeKey{}, &successTime)
	if request = request.WithContext(clientCtx); route.hasResponseDeadline() {
		var cancel context.CancelFunc
		request, cancel = withResponseDeadline(request)
		defer cancel()
	}
	result, err := a.authorizeAndHandle(request, route)
	result, err = a.confirmOutcome(request, route, result, err)
	if err == nil && !successTime.IsZero() && !wait.Sleep(clientCtx, time.Until(successTime)) {
		return nil, clientCtx.Err()
	}
	return result, err
}

// hasResponseDeadline reports whether the route is a change, and not one whose duration depends on the amount of data or on etcd's members.
func (r route) hasResponseDeadline() bool {
	isLong := slices.ContainsFunc([]string{"/restore", "/defragment", "/nodes/", "/broadcasts/"}, func(text string) bool { return strings.Contains(r.pattern, text) })
	return !strings.HasPrefix(r.pattern, http.MethodGet) && !isLong
}

// stateCondition reports whether a log state in etcd includes a change that its writer has committed.
type stateCondition func(stateEntry) bool

// repeatUntilRecorded repeats an idempotent command until it is refused, or etcd satisfies the condition that it returns,
// which may be nil. A commit alone is not enough: a new timeline continues from what etcd has. A command
// that a writer has accepted without a commit is pending too, if sendCommand returns that origin.ErrUncommitted.
func (a *API) repeatUntilRecorded(ctx context.Context, channelName string, sendCommand func(context.Context) (stateCondition, error)) error {
	ctx, cancel := context.WithTimeout(ctx, confirmationTimeout)
	defer cancel()
	for isCommitted, isAccepted := false, false; ; {
		isRecorded, err := sendCommand(ctx)
		if origin.IsRefusal(err) || err == nil && (isRecorded == nil || a.waitForState(ctx, channelName, isRecorded)) {
			return err
		}
		isCommitted, isAccepted = isCommitted || err == nil, isAccepted || errors.Is(err, origin.ErrUncommitted)
		switch isExpired := !wait.Sleep(ctx, retryDelay); {
		case isCommitted && (isExpired || !a.States.IsCurrent()):
			return newPendingError("viewers get the change, but etcd has not recorded it, so the loss of two stores would undo it; repeat the request")
		case isAccepted && (isExpired || !a.States.IsCurrent()):
			return newPendingError("the channel's writer has accepted the change, but cannot commit it, and another writer may replace it; repeat the request")
		case isExpired:
			return fmt.Errorf("no writer of channel %q answered within %v: %w", channelName, confirmationTimeout, err)
		}
	}
}

func (a *API) waitForState(ctx context.Context, channelName string, isRecorded stateCondition) bool {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	for !isRecorded(a.States.Cached(channelName)) {
		if !a.States.IsCurrent() || !wait.Sleep(ctx, retryDelay/5) {
			return false
		}
	}
	return true
}

// waitForCaches returns nil once every node of the given roles has reported that its caches include an etcd revision.
// A node that is down may be running behind a partition, so the change is pending until it returns or is removed.
func (a *API) waitForCaches(ctx context.Context, revision int64, roles ...topology.Role) error {
	return a.waitForNodeCaches(ctx, revision, func(node admin.Node) bool { return slices.Contains(roles, node.Role) })
}

func (a *API) waitForNodeCaches(ctx context.Context, revision int64, isAwaited func(admin.Node) bool) error {
	ctx, cancel := context.WithTimeout(ctx, confirmationTimeout)
	defer cancel()
	if err := a.Roster.WaitUntilConfirmed(ctx); err != nil {
		return newPendingError("the change is recorded, but the nodes that need it are not known: %v", err)
	}
	for {
		stale := slices.DeleteFunc(a.describeNodes().Nodes, func(node admin.Node) bool {
			report := a.GetReport(node.Name)
			return !isAwaited(node) || report != nil && report.CacheRevision >= revision
		})
		if len(stale) == 0 {
			return nil
		}
		if !slices.ContainsFunc(stale, func(node admin.Node) bool { return node.State != admin.NodeDown }) || !wait.Sleep(ctx, retryDelay) {
			return newPendingError("the change is recorded, but %d nodes have not confirmed it, such as %s, which is %s", len(stale), stale[0].Name, stale[0].State)
		}
	}
}
