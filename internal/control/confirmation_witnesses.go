package control

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"path"
	"slices"
	"strings"
	"sync"
	"time"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/control/admin"
)

// witnessRoundInterval is the least time between two confirmations for cues.
const witnessRoundInterval = 20 * time.Millisecond

// EtcdMember is this node's etcdserver.Member.
type EtcdMember interface {
	ConfirmChanges(context.Context) error
	RemoveNode(ctx context.Context, name string) (isFound bool, err error)
	RemoveOnlyPeer(ctx context.Context, name string) (isRemoved bool)
	GetLocalStore() metadata.LocalStore
}

func (r route) changesEtcd() bool {
	return !strings.HasPrefix(r.pattern, http.MethodGet) && !slices.Contains([]string{"tokens", "captions", "defragment"}, path.Base(r.pattern))
}

// confirmOutcome makes the outcome of a change pending until etcd's witnesses have stored it. That includes the 404 and 409
// from which a repeated request learns that the first one has succeeded.
func (a *API) confirmOutcome(request *http.Request, route route, result any, err error) (any, error) {
	refusal, isRefusal := errors.AsType[*admin.Error](err)
	isRepetition := isRefusal && (refusal.StatusCode == http.StatusConflict && route.statusCode == http.StatusCreated && route.scope != admin.ScopeCues ||
		refusal.StatusCode == http.StatusNotFound && request.Method == http.MethodDelete)
	isWitnessed := err == nil && route.pattern == revokeViewerPattern // See confirmBatch.
	if a.EtcdMember == nil || !route.changesEtcd() || isWitnessed || err != nil && !isRepetition {
		return result, err
	}
	request, cancel := withResponseDeadline(request)
	defer cancel()
	confirmChanges := a.EtcdMember.ConfirmChanges
	if route.scope == admin.ScopeCues {
		confirmChanges = a.confirmCueChanges
	}
	cause := confirmChanges(request.Context())
	if cause == nil {
		return result, err
	}
	if pendingResult, canBePending := markPending(result); canBePending && (err == nil || request.Method == http.MethodDelete) {
		a.Logger.Warn("a change is pending", "error", cause)
		return pendingResult, newPendingError("the change is recorded, but %v", cause)
	}
	return nil, fmt.Errorf("the outcome is not confirmed: %w", cause)
}

// confirmOrRemoveKey keeps a generated stream key from being pending, because each repetition of its request would add another.
// No client has the key, so a removal that fails or is undone admits nobody.
func (a *API) confirmOrRemoveKey(request *http.Request, key metadata.StreamKey) error {
	if a.EtcdMember == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(request.Context(), confirmationTimeout/2)
	defer cancel()
	cause := a.EtcdMember.ConfirmChanges(ctx)
	if cause == nil {
		return nil
	}
	err := a.updateKeys(request, func(_ *metadata.Channel, keys []metadata.StreamKey) ([]metadata.StreamKey, error) {
		return slices.DeleteFunc(keys, func(other metadata.StreamKey) bool { return other.SHA256 == key.SHA256 }), nil
	})
	return fmt.Errorf("no key was issued: %s", errors.Join(cause, err).Error())
}

// witnessRounds lets the changes of cues share confirmations, of which each costs etcd's quorum two round trips.
type witnessRounds struct {
	mutex sync.Mutex
	// next has not started yet, or is nil.
	next          *witnessRound
	lastStartTime time.Time
}

// witnessRound sets err, and then closes done.
type witnessRound struct {
	err  error
	done chan struct{}
}

// confirmCueChanges is EtcdMember.ConfirmChanges through a round that starts after the call. Rounds may overlap, so a slow one delays no other.
func (a *API) confirmCueChanges(ctx context.Context) error {
	rounds := &a.witnessRounds
	rounds.mutex.Lock()
	round := rounds.next
	if round == nil {
		round = &witnessRound{done: make(chan struct{})}
		rounds.next = round
		time.AfterFunc(time.Until(rounds.lastStartTime.Add(witnessRoundInterval)), func() {
			rounds.mutex.Lock()
			rounds.next, rounds.lastStartTime = nil, time.Now()
			rounds.mutex.Unlock()
			ctx, cancel := context.WithTimeout(context.Background(), confirmationTimeout)
			defer cancel()
			round.err = a.EtcdMember.ConfirmChanges(ctx)
			close(round.done)
		})
	}
	rounds.mutex.Unlock()
	select {
	case <-round.done:
		return round.err
	case <-ctx.Done():
		return errors.New("etcd's quorum or its witnesses have not confirmed it in time")
	}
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
	case admin.Output:
		result.IsPending = true
		return result, true
	case admin.Cue:
		result.IsPending = true
		return result, true
	}
	return result, false
}
