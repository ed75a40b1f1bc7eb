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

// maxPlayersPerConnection bounds the viewers that one connection counts as. A page's players share one on HTTP/2.
const maxPlayersPerConnection = 16

// player is one viewer on a connection, with its last request for a media playlist.
type player struct {
	channel     *channel
	id          viewerID
	requestTime time.Time
}

func (id viewerID) isNamed() bool { return id != anonymousViewer && id != countedViewer }

func (s *session) removePlayers(isRemoved func(player) bool) {
	s.players = slices.DeleteFunc(s.players, func(other player) bool {
		if !isRemoved(other) {
			return false
		}
		other.channel.viewers.add(other.id, -1)
		return true
	})
}

// findPlayer returns the index of the player that has sent a request, or -1. A player need not name itself in every request, so
// one without an ID belongs to the channel's newest player.
func (s *session) findPlayer(viewed *channel, id viewerID) int {
	for index, other := range slices.Backward(s.players) {
		if other.channel == viewed && (other.id == id || id == anonymousViewer && other.id.isNamed()) {
			return index
		}
	}
	return -1
}

// addPlayer removes the players that the new one may have been: on its previous channel, or before it had this ID.
func (s *session) addPlayer(added player) {
	s.removePlayers(func(other player) bool {
		return other.id == added.id || other.channel == added.channel && (!other.id.isNamed() || !added.id.isNamed())
	})
	if len(s.players) < maxPlayersPerConnection {
		s.players = append(s.players, added)
		added.channel.viewers.add(added.id, 1)
	}
}

func (s *session) recordPlaylistRequest(viewed *channel, id viewerID, now time.Time) {
	if !s.isViewing {
		s.isViewing, s.shard.viewingSessions = true, append(s.shard.viewingSessions, s)
	}
	if index := s.findPlayer(viewed, id); index >= 0 {
		s.players[index].requestTime = now
	} else {
		s.addPlayer(player{viewed, id, now})
	}
	if viewed == s.playedChannel && viewed.snapshot.Load().isStalled(now) {
		s.viewer.WaitForMedia(now.Sub(s.shard.edge.startTime))
	}
}

// removeIdleViewers stops counting the players on the connections that a browser keeps open after their page has gone.
func (s *shard) removeIdleViewers(now time.Time) {
	s.viewingSessions = slices.DeleteFunc(s.viewingSessions, func(viewing *session) bool {
		viewing.removePlayers(func(other player) bool { return now.Sub(other.requestTime) > idleChannelTimeout })
		viewing.isViewing = len(viewing.players) > 0
		return !viewing.isViewing
	})
}
