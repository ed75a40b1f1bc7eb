package control

import (
	"bytes"
	"cmp"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"sync"
	"time"

	"github.com/cenkalti/backoff/v5"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/errgroup"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/control/admin"
	"vaselka/internal/partlog/replication"
	"vaselka/internal/transport/wait"
)

const (
	webhookScanInterval = 100 * time.Millisecond
	webhookTimeout      = 5 * time.Second
	// maxWebhookConcurrency bounds the channels that a scan handles at once.
	maxWebhookConcurrency = 32
)

// WebhookConfig holds the settings and dependencies of a WebhookSender. The caller runs the directory and the tables.
type WebhookConfig struct {
	URL string
	// Secret signs each body. It may be empty.
	Secret     string
	SelfName   string
	Directory  topology.Directory
	States     *replication.States
	Outboxes   *metadata.Table[Outbox]
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// WebhookSender reports the events of each broadcast at least once, in order for each channel. An event is
// stored in the channel's Outbox before it is sent, so it survives an outage of the receiver or of the sender.
type WebhookSender struct {
	WebhookConfig
	client       *http.Client
	outcomeCount *prometheus.CounterVec

	mutex sync.Mutex
	// backoffs has an entry for each channel whose last delivery failed.
	backoffs map[string]retrySchedule
}

type retrySchedule struct {
	delays  *backoff.ExponentialBackOff
	retryAt time.Time
}

// NewWebhookSender returns a sender that is idle until Run is called.
func NewWebhookSender(config WebhookConfig) *WebhookSender {
	sender := &WebhookSender{
		WebhookConfig: config,
		client: &http.Client{
			Timeout: webhookTimeout,
			// A followed redirect would turn the POST into a GET, whose success would lose the event.
			CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
		},
		outcomeCount: promauto.With(config.Registerer).NewCounterVec(prometheus.CounterOpts{
			Name: "vaselka_webhook_events_total", Help: "Webhook events by outcome: delivered, failed (to be retried) or dropped.",
		}, []string{"outcome"}),
		backoffs: make(map[string]retrySchedule),
	}
	// A series that first appears with the value 1 shows no increase.
	for _, outcome := range []string{"delivered", "failed", "dropped"} {
		sender.outcomeCount.WithLabelValues(outcome)
	}
	return sender
}

// Run records and sends events until ctx ends. Recording has its own loop, so that a slow receiver cannot delay it.
func (s *WebhookSender) Run(ctx context.Context) {
	var tasks sync.WaitGroup
	tasks.Go(func() { s.repeatScan(ctx, s.recordEvents) })
	tasks.Go(func() { s.repeatScan(ctx, s.deliverEvents) })
	tasks.Wait()
}

func (s *WebhookSender) repeatScan(ctx context.Context, scan func(context.Context, *errgroup.Group)) {
	for wait.Sleep(ctx, webhookScanInterval) {
		if !s.isElected() || !s.States.IsCurrent() || !s.Outboxes.IsCurrent() {
			continue
		}
		var group errgroup.Group
		group.SetLimit(maxWebhookConcurrency)
		scan(ctx, &group)
		if err := group.Wait(); err != nil && ctx.Err() == nil {
			s.Logger.Warn("a webhook event will be retried", "error", err)
		}
	}
}

// isElected picks the first control node of the directory. Two nodes may briefly disagree, which repeats an event
// and loses none.
func (s *WebhookSender) isElected() bool {
	for _, node := range s.Directory.ListNodes(topology.RoleControl) {
		if !node.IsDraining {
			return node.Name == s.SelfName
		}
	}
	return false
}

func (s *WebhookSender) recordEvents(ctx context.Context, group *errgroup.Group) {
	for _, state := range s.States.ListCached() {
		if entry := s.Outboxes.Cached(state.Key); entry.Value.isBehind(state) {
			group.Go(func() error { return s.recordState(ctx, entry, state) })
		}
	}
	for _, entry := range s.Outboxes.ListCached() {
		if len(entry.Value.Pending) == 0 && !s.States.Cached(entry.Key).Value.HasWriter() {
			group.Go(func() error { return s.closeOutbox(ctx, entry) })
		}
	}
}

func (s *WebhookSender) recordState(ctx context.Context, entry metadata.Entry[Outbox], state stateEntry) error {
	outbox, droppedCount := entry.Value.recordState(state, time.Now().UTC())
	_, isSwapped, err := s.Outboxes.CompareAndSwap(ctx, state.Key, entry.Revision, outbox)
	if isSwapped {
		s.outcomeCount.WithLabelValues("dropped").Add(float64(droppedCount))
	}
	return err
}

// closeOutbox deletes an empty outbox, or first records the end, once etcd confirms that the channel has no broadcast.
func (s *WebhookSender) closeOutbox(ctx context.Context, entry metadata.Entry[Outbox]) error {
	state, err := s.States.Get(ctx, entry.Key)
	switch {
	case err != nil || state.Value.HasWriter():
	case entry.Value.IsLive:
		err = s.recordState(ctx, entry, state)
	default:
		_, err = s.Outboxes.CompareAndDelete(ctx, entry.Key, entry.Revision)
	}
	return err
}

func (s *WebhookSender) deliverEvents(ctx context.Context, group *errgroup.Group) {
	for _, entry := range s.Outboxes.ListCached() {
		if len(entry.Value.Pending) == 0 {
			continue
		}
		s.mutex.Lock()
		previous := s.backoffs[entry.Key]
		s.mutex.Unlock()
		if time.Now().Before(previous.retryAt) {
			continue
		}
		group.Go(func() error {
			err := s.deliverOutbox(ctx, entry.Key)
			s.mutex.Lock()
			defer s.mutex.Unlock()
			delete(s.backoffs, entry.Key)
			if err != nil {
				delays := cmp.Or(previous.delays,
					&backoff.ExponentialBackOff{InitialInterval: backoff.DefaultInitialInterval, MaxInterval: backoff.DefaultMaxInterval, Multiplier: 2})
				s.backoffs[entry.Key] = retrySchedule{delays: delays, retryAt: time.Now().Add(delays.NextBackOff())}
			}
			return err
		})
	}
}

// deliverOutbox reads etcd, because the cache may still list an event that the previous scan delivered.
func (s *WebhookSender) deliverOutbox(ctx context.Context, channelName string) error {
	entry, err := s.Outboxes.Get(ctx, channelName)
	for err == nil && len(entry.Value.Pending) > 0 {
		event := entry.Value.Pending[0]
		if err := s.postEvent(ctx, event); err != nil {
			s.outcomeCount.WithLabelValues("failed").Inc()
			return fmt.Errorf("event %s of channel %q: %w", event.ID, channelName, err)
		}
		s.outcomeCount.WithLabelValues("delivered").Inc()
		entry, err = s.Outboxes.Update(ctx, channelName, func(current metadata.Entry[Outbox]) (Outbox, error) {
			return current.Value.removeEvent(event.ID), nil
		})
	}
	return err
}

func (s *WebhookSender) postEvent(ctx context.Context, event admin.Event) error {
	body, err := json.Marshal(event)
	if err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, s.URL, bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("Content-Type", "application/json")
	if s.Secret != "" {
		signature := hmac.New(sha256.New, []byte(s.Secret))
		signature.Write(body)
		request.Header.Set("Vaselka-Signature", fmt.Sprintf("sha256=%x", signature.Sum(nil)))
	}
	response, err := s.client.Do(request)
	if err != nil {
		return errors.Unwrap(err) // The wrapper quotes the URL, which may hold a secret.
	}
	defer response.Body.Close()
	if response.StatusCode/100 != 2 {
		return fmt.Errorf("the receiver answered %s", response.Status)
	}
	return nil
}
