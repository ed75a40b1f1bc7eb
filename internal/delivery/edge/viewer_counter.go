package edge

import (
	"slices"
	"sync"
	"time"
)

// viewerID is the hash of a player's CMCD session ID.
type viewerID uint64

// anonymousViewer is the ID of a player that sends no session ID.
const anonymousViewer viewerID = 0

// viewerCounter counts a channel's viewers. Over HTTP/1.1 a browser spreads its requests over several connections, so
// connections with the same ID count once. Each anonymous connection counts as a viewer.
type viewerCounter struct {
	mutex            sync.Mutex
	connectionCounts map[viewerID]int
}

// add changes the number of connections that have the ID by delta.
func (c *viewerCounter) add(id viewerID, delta int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.connectionCounts == nil {
		c.connectionCounts = map[viewerID]int{}
	}
	if c.connectionCounts[id] += delta; c.connectionCounts[id] == 0 {
		delete(c.connectionCounts, id)
	}
}

// count leaves out the connections of countedViewer.
func (c *viewerCounter) count() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return len(c.connectionCounts) + max(c.connectionCounts[anonymousViewer]-1, 0) - min(c.connectionCounts[countedViewer], 1)
}

func (c *viewerCounter) countConnections(id viewerID) int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.connectionCounts[id]
}

func (s *session) setViewedChannel(viewed *channel, id viewerID) {
	if viewed == s.viewedChannel && id == s.viewerID {
		return
	}
	if s.viewedChannel != nil {
		s.viewedChannel.viewers.add(s.viewerID, -1)
	}
	if viewed != nil {
		viewed.viewers.add(id, 1)
	}
	s.viewedChannel, s.viewerID = viewed, id
}

func (s *session) recordPlaylistRequest(viewed *channel, id viewerID, now time.Time) {
	if s.lastPlaylistRequest.IsZero() {
		s.shard.viewingSessions = append(s.shard.viewingSessions, s)
	}
	s.lastPlaylistRequest = now
	s.setViewedChannel(viewed, id)
	if viewed == s.playedChannel && viewed.snapshot.Load().isStalled(now) {
		s.viewer.WaitForMedia(now.Sub(s.shard.edge.startTime))
	}
}

// removeIdleViewers stops counting the connections that a browser keeps open after their page has gone.
func (s *shard) removeIdleViewers(now time.Time) {
	s.viewingSessions = slices.DeleteFunc(s.viewingSessions, func(viewing *session) bool {
		if viewing.viewedChannel != nil && now.Sub(viewing.lastPlaylistRequest) <= idleChannelTimeout {
			return false
		}
		viewing.setViewedChannel(nil, anonymousViewer)
		viewing.lastPlaylistRequest = time.Time{}
		return true
	})
}
