package control

import (
	"bytes"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"vaselka/internal/archive"
	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/control/admin"
	"vaselka/internal/partlog/replication"
	"vaselka/internal/transport/wait"
)

const (
	electionCheckInterval = 100 * time.Millisecond
	webhookTimeout        = 5 * time.Second

	maxIdleWebhookConnectionCount = 1000
	maxWebhookResponseSize        = 64 << 10
)

// WebhookConfig holds the settings and dependencies of a WebhookSender. The caller runs Directory, Roster and States.
type WebhookConfig struct {
	// URL is empty on a node that sends no webhooks.
	URL string
	// Secret signs each body. It may be empty.
	Secret     string
	SelfName   string
	Directory  topology.Directory
	Roster     *metadata.Table[topology.Node]
	States     *replication.States
	Etcd       *metadata.Client
	Logger     *slog.Logger
	Registerer prometheus.Registerer
	// Channels has the labels that events carry. It may be nil.
	Channels *metadata.Channels
	// Archive has the totals of ended broadcasts. It may be nil.
	Archive *archive.Archive
	// CheckEtcdSpace returns an error while etcd is nearly full.
	CheckEtcdSpace func() error
}

// WebhookSender delivers the events of etcd's outbox at least once, in order for each channel, and then deletes them. No channel
// waits for another's events.
type WebhookSender struct {
	WebhookConfig
	client       *http.Client
	outcomeCount *prometheus.CounterVec
	failureLog   rate.Sometimes
	standbyDelay time.Duration
	// isDeclared reports that declareSender has succeeded.
	isDeclared bool

	senders *metadata.Table[map[string]bool]
	batches *metadata.Table[storedBatch]
	// batchKeys caches batches without its values.
	batchKeys *metadata.Table[struct{}]

	mutex sync.Mutex
	// queues holds the sorted keys of batches, for each channel whose deliverQueue runs.
	queues     map[string][]queuedBatch
	batchCount int
}

// NewWebhookSender returns a sender that is idle until Run is called.
func NewWebhookSender(config WebhookConfig) *WebhookSender {
	sender := &WebhookSender{
		WebhookConfig: config,
		client: &http.Client{
			Timeout: webhookTimeout, Transport: newWebhookTransport(),
			// A followed redirect would turn the POST into a GET, whose success would lose the event.
			CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
		},
		outcomeCount: promauto.With(config.Registerer).NewCounterVec(prometheus.CounterOpts{
			Name: "vaselka_webhook_events_total", Help: "Webhook events by outcome: delivered, or failed (to be retried).",
		}, []string{"outcome"}),
		failureLog:   rate.Sometimes{Interval: time.Second},
		standbyDelay: standbyDelay,
		senders:      metadata.NewTable[map[string]bool](config.Etcd, "webhook-settings"),
		batches:      metadata.NewTable[storedBatch](config.Etcd, replication.OutboxTableName),
		batchKeys:    metadata.NewTable[struct{}](config.Etcd, replication.OutboxTableName),
		queues:       map[string][]queuedBatch{},
	}
	sender.batchKeys.OmitsValues = true
	// A series that first appears with the value 1 shows no increase.
	for _, outcome := range []string{"delivered", "failed"} {
		sender.outcomeCount.WithLabelValues(outcome)
	}
	return sender
}

// newWebhookTransport keeps a connection for each channel that has an auction. The default keeps two in all.
func newWebhookTransport() *http.Transport {
	transport := http.DefaultTransport.(*http.Transport).Clone()
	transport.MaxIdleConns, transport.MaxIdleConnsPerHost = maxIdleWebhookConnectionCount, maxIdleWebhookConnectionCount
	// A request's timeout closes an HTTP/1.1 connection, but only its stream of an HTTP/2 one, on which the retries would time out too.
	transport.HTTP2 = &http.HTTP2Config{SendPingTimeout: webhookTimeout / 2, PingTimeout: webhookTimeout / 2}
	return transport
}

// Run sends events until ctx ends.
func (s *WebhookSender) Run(ctx context.Context) {
	if s.Channels != nil {
		s.Channels.RememberLabels()
	}
	for err := s.prepareOutbox(ctx); err != nil; err = s.prepareOutbox(ctx) {
		if s.Logger.Debug("webhooks wait for etcd", "error", err); !wait.Sleep(ctx, electionCheckInterval) {
			return
		}
	}
	var tasks sync.WaitGroup
	defer tasks.Wait()
	history := &historyRecorder{WebhookConfig: s.WebhookConfig, isElected: s.isElected, queues: map[archive.RecordingID]*historyQueue{}}
	tasks.Go(func() { history.run(ctx) })
	s.batchKeys.Subscribe(func(change metadata.Change[struct{}]) {
		if history.applyChange(change.Current) {
			return
		}
		if channelName, isNew := s.updateQueue(change.Current); isNew && s.URL != "" {
			tasks.Go(func() { s.deliverQueue(ctx, channelName) })
		}
	})
	tasks.Go(func() { s.batchKeys.Run(ctx) })
	tasks.Go(func() { s.runLabelReclaimer(ctx) })
	for wait.Sleep(ctx, limitCheckInterval) {
		if s.isDeclared = s.isDeclared || s.declareSender(ctx) == nil; !s.isElected() || !s.batchKeys.IsCurrent() {
			continue
		}
		if err := errors.Join(s.discardWithoutReceiver(ctx), s.updateFullMarks(ctx)); err != nil && ctx.Err() == nil {
			s.failureLog.Do(func() { s.Logger.Warn("the limits of the webhook outbox were not applied", "error", err) })
		}
	}
}

func (s *WebhookSender) prepareOutbox(ctx context.Context) error {
	// A full etcd refuses the declaration, which is then repeated, and only deliveries free its space.
	if s.isDeclared = s.declareSender(ctx) == nil; s.URL == "" {
		return nil
	}
	return s.migrateEvents(ctx)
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
	_, _ = io.CopyN(io.Discard, response.Body, maxWebhookResponseSize) // Only the status counts, but an unread body closes the connection.
	if response.StatusCode/100 != 2 {
		return fmt.Errorf("the receiver answered %s", response.Status)
	}
	return nil
}
