package status

import (
	"context"
	"encoding/json"
	"sync"
	"syscall"
	"time"

	"vaselka/internal/transport/wire"
)

const (
	serviceName                     = "status/1"
	typeReport     wire.MessageType = 1
	reportInterval                  = 500 * time.Millisecond
	// maxReportAge is the age at which a report no longer describes its node. It is short, so that a router stops
	// using a paused edge.
	maxReportAge = 1250 * time.Millisecond
)

// Service sends a node's reports to its subscribers. It encodes each report once, however many there are.
type Service struct {
	sources []Source

	mutex       sync.Mutex
	subscribers map[*wire.Conn]struct{}
}

// NewService registers the status service on server.
func NewService(server *wire.Server, sources ...Source) *Service {
	return newNamedService(server, serviceName, sources...)
}

func newNamedService(server *wire.Server, name string, sources ...Source) *Service {
	service := &Service{sources: sources, subscribers: make(map[*wire.Conn]struct{})}
	// A subscriber that stops reading is dropped when its queue overflows.
	server.Handle(name, wire.Options{MaxMessageSize: 1, MaxQueuedBytes: 8 << 20}, service.serveSubscriber)
	return service
}

func (s *Service) serveSubscriber(conn *wire.Conn) {
	s.mutex.Lock()
	s.subscribers[conn] = struct{}{}
	s.mutex.Unlock()
	_, _ = conn.Receive() // Subscribers send nothing, so this waits until the connection closes.
	s.mutex.Lock()
	delete(s.subscribers, conn)
	s.mutex.Unlock()
}

// Run publishes reports until ctx ends.
func (s *Service) Run(ctx context.Context) error {
	ticker := time.NewTicker(reportInterval)
	defer ticker.Stop()
	previousTime, previousCPUTime := time.Now(), readCPUTime()
	for {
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
		data, err := json.Marshal(report)
		if err != nil {
			return err
		}
		s.mutex.Lock()
		for conn := range s.subscribers {
			_ = conn.Send(typeReport, data) // A failure ends serveSubscriber.
		}
		s.mutex.Unlock()
	}
}

func readCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for an invalid argument.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
