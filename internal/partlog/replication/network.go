package replication

import (
	"context"
	"errors"
	"os"
	"slices"
	"syscall"
	"time"

	"vaselka/internal/cluster/pki"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/partlog"
	"vaselka/internal/transport/wire"
)

const (
	serviceName = "log"
	// redialDelay follows a refused connection. Without it, each message to a dead origin would cost a dial.
	redialDelay = 200 * time.Millisecond
	// distantTimeoutRoundTripCount keeps a connection to another region through two retransmissions behind a full queue.
	distantTimeoutRoundTripCount = 4
)

// Messages flow from the dialler to the listener, and heartbeats flow back. Their absence replaces a connection after a partition,
// sooner than TCP's retransmission backoff would resume it. Reversible messages flow back too while the listener's own connection fails.
var (
	dialOptions   = wire.Options{SilenceTimeout: 1500 * time.Millisecond, HeartbeatInterval: time.Second}
	listenOptions = wire.Options{SilenceTimeout: 10 * time.Second, HeartbeatInterval: 400 * time.Millisecond}
)

// peerLinks are the connections to one origin.
type peerLinks struct {
	node topology.Node
	// lanes has nil for a lane that is not in use.
	lanes [partlog.LaneCount]*wire.Link
	// isUsed marks the lanes that have sent since the last check for idle ones.
	isUsed  [partlog.LaneCount]bool
	heardAt time.Time
	// inbound is the control lane that the origin has opened, or nil. failedAt is the last failure of this node's own.
	inbound  *wire.Conn
	failedAt time.Time
	// refusedAt is the last time at which the port of an origin in this region refused that lane.
	refusedAt time.Time
}

// RegisterServices adds the log's service to the node's peer port.
func (s *Service) RegisterServices(server *wire.Server) {
	server.Handle(serviceName, listenOptions, func(conn *wire.Conn) {
		var batch []*partlog.Message
		peer := pki.ParseIdentity(conn.PeerCertificates[0])
		err := conn.ReceiveAll(func(received wire.Message) error {
			// Decoding in the connection's goroutine keeps checksums out of the loop.
			message, err := partlog.UnmarshalMessage(partlog.MessageType(received.Type), received.Body)
			if err == nil {
				err = peer.AuthorizeName(message.Sender.Name)
			}
			if err != nil {
				s.config.Logger.Warn("closing a log connection", "error", err)
				return err
			}
			if batch = append(batch, message); !conn.HasBufferedMessage() {
				messages := batch
				batch = nil
				s.run(func() { s.receiveMessages(messages, conn) })
			}
			return nil
		})
		s.config.Logger.Debug("log connection closed", "error", err)
	})
}

func (s *Service) receiveMessages(messages []*partlog.Message, conn *wire.Conn) {
	now := time.Now()
	for _, message := range messages {
		if links := s.links[message.Sender.Name]; links != nil {
			if links.heardAt = now; message.Type.SelectLane(links.node.Region != s.config.Self.Region) == partlog.LaneControl {
				links.inbound = conn
			}
		}
		if sender := message.Sender; message.ReplyAddress != "" && len(s.origins) == 0 && s.links[sender.Name] == nil {
			s.links[sender.Name] = &peerLinks{node: topology.Node{Name: sender.Name, BootID: sender.BootID, PeerAddress: message.ReplyAddress}, heardAt: now}
		}
		s.node.Receive(message)
	}
}

// refreshOrigins applies a change of the directory to the links and to the node.
func (s *Service) refreshOrigins() {
	origins := s.config.Directory.ListNodes(topology.RoleOrigin)
	if slices.Equal(origins, s.origins) {
		return
	}
	s.origins = origins
	for _, origin := range origins {
		links := s.links[origin.Name]
		// The connections to an earlier process may be open and dead, if its machine lost power.
		if links != nil && links.node.BootID != origin.BootID {
			links.close()
			links = nil
		}
		if links == nil {
			links = new(peerLinks)
			s.links[origin.Name] = links
		}
		links.node, links.heardAt = origin, time.Now()
	}
	s.node.SetOrigins(origins)
}

// closeIdleLinks closes the connections that have carried no message since the previous call. It keeps the address of a node that
// has left the directory while that node sends messages, because one that has lost only etcd remains a store, a writer or an arbiter.
func (s *Service) closeIdleLinks() {
	for _, origin := range s.origins {
		s.links[origin.Name].heardAt = time.Now()
	}
	for name, links := range s.links {
		if time.Since(links.heardAt) > partlog.RecoveryPeriod {
			links.close()
			delete(s.links, name)
		}
		for lane, link := range links.lanes {
			if link != nil && !links.isUsed[lane] {
				link.Close()
				links.lanes[lane] = nil
			}
			links.isUsed[lane] = false
		}
	}
}

func (s *Service) sendToPeer(links *peerLinks, message *partlog.Message) {
	if links.refusedAt.After(links.heardAt) && time.Since(links.refusedAt) < redialDelay {
		if message.Type == partlog.TypeQuery { // Its takeover waits for the outcome.
			s.deferred = append(s.deferred, func() { s.node.ObserveDisconnection(links.node.Name) })
		}
		return
	}
	isDistant := links.node.Region != s.config.Self.Region
	lane := message.Type.SelectLane(isDistant)
	if links.lanes[lane] == nil {
		links.lanes[lane] = s.newLink(links, lane)
	}
	links.isUsed[lane] = true
	s.metrics.countMessage(message.Type)
	fields, payload := message.Marshal()
	isFailing := links.inbound != nil && isDistant && time.Since(links.failedAt) < 2*dialOptions.SilenceTimeout
	// A paused origin is silent on both connections. It would find every repetition of a request in its socket, and answer each.
	if isFailing && message.IsReversible() && links.inbound.MeasureSilence() < dialOptions.SilenceTimeout {
		_ = links.inbound.Send(wire.MessageType(message.Type), fields) // The protocol repeats a lost message.
	}
	link := links.lanes[lane]
	if link.Queue(wire.MessageType(message.Type), fields, payload); !slices.Contains(s.unflushedLinks, link) {
		s.unflushedLinks = append(s.unflushedLinks, link)
	}
}

func (s *Service) newLink(links *peerLinks, lane partlog.Lane) *wire.Link {
	origin, options := links.node, dialOptions
	if origin.Region != s.config.Self.Region {
		options.MinTimeoutRoundTripCount = distantTimeoutRoundTripCount
	}
	return &wire.Link{
		Address: origin.PeerAddress, Service: serviceName, Dialer: s.config.Dialer, Options: options,
		OnMessage: func(received wire.Message) {
			message, err := partlog.UnmarshalMessage(partlog.MessageType(received.Type), received.Body)
			if err == nil && message.IsReversible() && message.Sender.Name == origin.Name {
				message.IsReversed = true
				s.post(func() {
					links.heardAt = time.Now()
					s.node.Receive(message)
				})
			}
		},
		OnFailure: func(err error) {
			s.metrics.linkFailures.Inc()
			s.config.Logger.Debug("log connection failed", "peer", origin.Name, "lane", lane, "error", err)
			// The node judges a silence itself, with timeouts that allow for an overload.
			isSilence := errors.Is(err, os.ErrDeadlineExceeded) || errors.Is(err, context.DeadlineExceeded)
			if lane == partlog.LaneControl {
				s.post(func() {
					if links.failedAt = time.Now(); errors.Is(err, syscall.ECONNREFUSED) && origin.Region == s.config.Self.Region {
						links.refusedAt = links.failedAt
					}
					if !isSilence {
						s.node.ObserveDisconnection(origin.Name)
					}
				})
			}
		},
	}
}

func (l *peerLinks) close() {
	for _, link := range l.lanes {
		if link != nil {
			link.Close()
		}
	}
}
