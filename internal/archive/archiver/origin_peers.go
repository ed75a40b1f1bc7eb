package archiver

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"vaselka/internal/archive"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/media"
	"vaselka/internal/media/codec"
	"vaselka/internal/transport/wait"
	"vaselka/internal/transport/wire"
)

// peerServiceName is the service that origins call. Its messages are those of serviceName.
const peerServiceName = "origin-spool-peer"

const (
	// typeMarker asks whether the origin has markerKey. The answer then has that key.
	typeMarker wire.MessageType = iota + 1
	// typeCopy has a chunk's file as its payload. The answer has a key once the origin has spooled it.
	typeCopy
)

const (
	// maxPeerCount is the number of origins that one origin calls.
	maxPeerCount = 3
	// maxCopyDelay is how long after its write a chunk is still in the log, from which a successor would spool it again.
	maxCopyDelay = media.Retention - spoolDelay
)

// listPeers returns origins on other machines: first those of the region's other zones, and then the region's others.
func (s *OriginSpool) listPeers() []topology.Node {
	peers := slices.DeleteFunc(slices.Clone(topology.RankNodes(s.Self.Name, s.ListOrigins())), func(node topology.Node) bool {
		return node.Name == s.Self.Name || node.Machine == s.Self.Machine && node.Machine != "" || node.IsDraining
	})
	rankDomain := func(node topology.Node) int {
		if node.Region != s.Self.Region {
			return 2
		} else if node.Zone == s.Self.Zone {
			return 1
		}
		return 0
	}
	slices.SortStableFunc(peers, func(a, b topology.Node) int { return rankDomain(a) - rankDomain(b) })
	return peers[:min(len(peers), maxPeerCount)]
}

// connectToPeer returns a connection that closeConn or the end of ctx closes.
func (s *OriginSpool) connectToPeer(ctx context.Context, peer topology.Node) (conn *wire.Conn, closeConn func()) {
	conn = s.Dialer.Connect(peer.PeerAddress, peerServiceName, serviceOptions)
	stop := context.AfterFunc(ctx, conn.Close)
	return conn, func() {
		stop()
		conn.Close()
	}
}

// askForMarker lets an origin with an empty disk learn that the cluster records, before it has met an archiver.
func (s *OriginSpool) askForMarker(ctx context.Context) {
	const maxAttemptCount = 3 // An earlier release refuses every attempt.
	attemptCounts := map[topology.Node]int{}
	for isRunning := true; isRunning && !s.hasArchivers.Load(); isRunning = wait.Sleep(ctx, reportInterval) {
		peers := s.listPeers()
		maps.DeleteFunc(attemptCounts, func(peer topology.Node, _ int) bool { return !slices.Contains(peers, peer) })
		for _, peer := range peers {
			if attemptCounts[peer] >= maxAttemptCount || s.hasArchivers.Load() {
				continue
			}
			attemptCounts[peer]++
			conn, closeConn := s.connectToPeer(ctx, peer)
			answer, _, err := sendRequest(conn, typeMarker, spoolMessage{})
			if closeConn(); answer.key == markerKey {
				s.writeMarker(ctx)
			} else if err == nil {
				attemptCounts[peer] = maxAttemptCount
			}
		}
	}
}

func (s *OriginSpool) writeMarker(ctx context.Context) {
	if !s.hasArchivers.Swap(true) {
		if err := s.Files.Put(ctx, markerKey); err != nil {
			s.warn("after a restart, this origin spools nothing until it learns of an archiver", "error", err)
		}
	}
}

// findUncopiedChunk returns the oldest chunk that is only on this disk, or nil.
func (s *OriginSpool) findUncopiedChunk() *spoolEntry {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.uncopied) == 0 {
		return nil
	}
	return s.uncopied[0]
}

// copyChunks gives each chunk of uncopied to one other origin, so that it outlasts the loss of this disk. A connected archiver is no
// substitute: it may collect the chunk minutes later.
func (s *OriginSpool) copyChunks(ctx context.Context) {
	for failureCount := 0; wait.Sleep(ctx, pollInterval); {
		if s.findUncopiedChunk() == nil {
			continue
		}
		peers, err := s.listPeers(), errors.New("no origin runs on another machine")
		if len(peers) > 0 {
			peer := peers[failureCount%len(peers)]
			if err = s.copyToPeer(ctx, peer); err == nil && !s.isIndependentPeer(peer) {
				failureCount = 0 // The next chunks go to another zone again.
			}
		}
		if err == nil {
			s.copyFailureCount.Store(0)
		} else if failureCount++; s.copyFailureCount.Add(1) >= maxPeerCount {
			s.warn("segments that no archiver has reported have only one copy", "error", err)
		}
	}
}

// isIndependentPeer reports whether a copy at peer survives each loss of a machine or zone that the origins survive.
func (s *OriginSpool) isIndependentPeer(peer topology.Node) bool {
	isInOtherZone := func(node topology.Node) bool { return node.Region != s.Self.Region || node.Zone != s.Self.Zone }
	return isInOtherZone(peer) || !slices.ContainsFunc(s.ListOrigins(), isInOtherZone)
}

// lacksRedundancy reports whether a chunk has waited maxCopyDelay for a copy that the peers refuse, or take too slowly.
func (s *OriginSpool) lacksRedundancy() bool {
	s.mutex.Lock()
	isOverdue := len(s.nonRedundant) > 0 && time.Since(s.nonRedundant[0].createdAt) >= maxCopyDelay
	s.mutex.Unlock()
	return isOverdue && len(s.listPeers()) > 0
}

func (s *OriginSpool) copyToPeer(ctx context.Context, peer topology.Node) error {
	conn, closeConn := s.connectToPeer(ctx, peer)
	defer closeConn()
	isIndependent := s.isIndependentPeer(peer)
	for entry := s.findUncopiedChunk(); entry != nil; entry = s.findUncopiedChunk() {
		// A damaged file is rejected when an archiver asks for it.
		file := make([]byte, entry.size)
		isReadable := s.spool.readStart(ctx, entry.key, file) == nil && isIntact(file)
		if isReadable {
			if answer, _, err := sendRequest(conn, typeCopy, spoolMessage{isCollected: entry.isCollected.Load()}, file); err != nil {
				return err
			} else if answer.key == "" {
				return fmt.Errorf("origin %q has not spooled a chunk of %d bytes", peer.Name, entry.size)
			}
		}
		s.mutex.Lock()
		if s.uncopied = removeEntry(s.uncopied, entry); isIndependent {
			s.nonRedundant, entry.isRedundant = removeEntry(s.nonRedundant, entry), isReadable
		}
		s.mutex.Unlock()
	}
	return nil
}

func isIntact(file []byte) bool {
	_, err := decodeChunk(file)
	return err == nil
}

func removeEntry(entries []*spoolEntry, entry *spoolEntry) []*spoolEntry {
	if index := slices.Index(entries, entry); index >= 0 {
		return slices.Delete(entries, index, index+1)
	}
	return entries
}

func (s *OriginSpool) servePeer(conn *wire.Conn) {
	ctx := context.Background()
	_ = conn.ReceiveAll(func(received wire.Message) error { // The peer connects again.
		var request, answer spoolMessage
		file, err := codec.Unmarshal(received.Body, request.visitFields)
		if err != nil {
			return err
		}
		switch received.Type {
		case typeMarker:
			// An operator who has deleted the files of all origins must not get them back from one that has not restarted yet.
			if _, _, err := s.Files.Get(ctx, markerKey); !errors.Is(err, archive.ErrNotFound) {
				answer.key = markerKey
			}
		case typeCopy:
			answer.key = s.storeCopy(ctx, file, request.isCollected)
		}
		return conn.Send(received.Type, codec.Marshal(nil, answer.visitFields))
	})
}

// storeCopy returns the key of a file with the chunk's segments, or "". Half of the spool is left to this origin's own channels.
func (s *OriginSpool) storeCopy(ctx context.Context, file []byte, isCollected bool) (key string) {
	copied, err := decodeChunk(file)
	if err != nil || s.IsDraining() {
		return ""
	}
	if key = s.mergeEqualChunk(describeChunk(copied), isCollected); key != "" || s.spool.mediaSize.Load()-s.retainedSize.Load() > s.spool.getLimit()/2 {
		return key
	}
	defer s.acquireWriteSlot(len(file))()
	entry, err := s.spool.writeChunk(ctx, copied)
	if err != nil {
		return ""
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.insertChunk(entry); isCollected {
		s.markCollected(entry)
	}
	return entry.key
}

// mergeEqualChunk returns the key of a chunk with equal content, or "". With isCollected, it marks that chunk as collected.
func (s *OriginSpool) mergeEqualChunk(expected *spoolEntry, isCollected bool) (key string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	entries := s.collected[expected.id.ChannelID]
	if queue := s.queues[expected.id.ChannelID]; queue != nil {
		entries = slices.Concat(entries, queue.entries)
	}
	for _, entry := range entries {
		if entry.hasEqualContent(expected) {
			if isCollected {
				s.markCollected(entry)
			}
			return entry.key
		}
	}
	return ""
}

// isArchiverConnected requires the mutex.
func (s *OriginSpool) isArchiverConnected() bool { return time.Since(s.reportedAt) < reportTimeout }
