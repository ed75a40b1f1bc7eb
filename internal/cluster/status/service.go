package status

import (
	"context"
	"math/rand/v2"
	"sync"
	"syscall"
	"time"

	"vaselka/internal/transport/wire"
)

const (
	serviceName                  = "status"
	typeReport  wire.MessageType = 1
	// typeDivisor asks for only every nth report, where n is its one byte, and those with thumbnails.
	typeDivisor wire.MessageType = 2
	// typeLoad has a Load. A subscriber that sends it, without a body, gets those in place of reports, starting with the newest.
	typeLoad wire.MessageType = 3
	// ReportInterval separates a node's reports.
	ReportInterval = 500 * time.Millisecond
)

// Service sends a node's reports to its subscribers. It encodes each report once, however many there are.
type Service struct {
	sources []Source

	mutex       sync.Mutex
	subscribers map[*wire.Conn]*subscriber
	// encodeLoad is nil before the first report.
	encodeLoad func() []byte
}

type subscriber struct {
	divisor       int
	receivesLoads bool
}

// NewService registers the status service on server.
func NewService(server *wire.Server, sources ...Source) *Service {
	return newNamedService(server, serviceName, sources...)
}

func newNamedService(server *wire.Server, name string, sources ...Source) *Service {
	service := &Service{sources: sources, subscribers: make(map[*wire.Conn]*subscriber)}
	// A subscriber that stops reading is dropped when its queue overflows.
	server.Handle(name, wire.Options{MaxMessageSize: 1, MaxQueuedBytes: 8 << 20}, service.serveSubscriber)
	return service
}

func (s *Service) serveSubscriber(conn *wire.Conn) {
	state := &subscriber{divisor: 1}
	s.mutex.Lock()
	s.subscribers[conn] = state
	s.mutex.Unlock()
	_ = conn.ReceiveAll(func(message wire.Message) error { // It returns when the connection closes.
		s.mutex.Lock()
		defer s.mutex.Unlock()
		switch {
		case message.Type == typeDivisor && len(message.Body) == 1:
			state.divisor = max(1, int(message.Body[0]))
		case message.Type == typeLoad && !state.receivesLoads:
			if state.receivesLoads = true; s.encodeLoad != nil {
				return conn.Send(typeLoad, s.encodeLoad())
			}
		}
		return nil
	})
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.subscribers, conn)
}

// Run publishes reports until ctx ends.
func (s *Service) Run(ctx context.Context) error {
	ticker := time.NewTicker(ReportInterval)
	defer ticker.Stop()
	previousTime, previousCPUTime := time.Now(), readCPUTime()
	// The random start keeps the reports of nodes that started together apart.
	for reportNumber := rand.N(maxDivisor); ; reportNumber++ {
		select {
		case <-ctx.Done():
			return nil
		case <-ticker.C:
		}
		now, cpuTime := time.Now(), readCPUTime()
		report := Report{CPUCores: float64(cpuTime-previousCPUTime) / float64(now.Sub(previousTime))}
		previousTime, previousCPUTime = now, cpuTime
		for _, source := range s.sources {
			source.FillReport(&report)
		}
		data, err := encodeReport(report)
		if err != nil {
			return err
		}
		s.mutex.Lock()
		s.encodeLoad = sync.OnceValue(func() []byte { return report.ExtractLoad().Encode() })
		for conn, state := range s.subscribers { // A failure to send ends serveSubscriber.
			if state.receivesLoads {
				_ = conn.Send(typeLoad, s.encodeLoad())
			} else if reportNumber%state.divisor == 0 || len(report.Thumbnails) > 0 {
				_ = conn.Send(typeReport, data)
			}
		}
		s.mutex.Unlock()
	}
}

func readCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for an invalid argument.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
