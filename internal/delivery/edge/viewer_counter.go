package edge

import "sync"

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

func (c *viewerCounter) count() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return len(c.connectionCounts) + max(c.connectionCounts[anonymousViewer]-1, 0)
}
