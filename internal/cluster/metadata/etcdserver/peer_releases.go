package etcdserver

import (
	"context"
	"errors"
	"net"
	"sync"
)

// peerRelease is what a member knows of the process at a Raft address.
type peerRelease int

const (
	// releaseUnknown precedes the first answer.
	releaseUnknown peerRelease = iota
	releaseCompatible
	// releaseIncompatible lacks statusPath.
	releaseIncompatible
	// releaseExpired follows a sign that a compatible process has ended. Its successor may be of another release.
	releaseExpired
)

type peerRecord struct {
	release peerRelease
	// endCount counts the signs that a process has ended.
	endCount int
	// needsProbe is set from the close of a connection, which may have been the last that could show such an end, until an answer.
	needsProbe bool
}

// peerReleases ties each answer of a Raft address to the life of the process that gave it.
type peerReleases struct {
	// changes receives a value after a release or needsProbe has changed.
	changes chan struct{}

	mutex   sync.Mutex
	records map[string]peerRecord
}

func newPeerReleases() *peerReleases {
	return &peerReleases{changes: make(chan struct{}, 1), records: map[string]peerRecord{}}
}

func (p *peerReleases) updateRecord(address string, update func(*peerRecord)) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	previous := p.records[address]
	record := previous
	update(&record)
	p.records[address] = record
	if record.release != previous.release || record.needsProbe && !previous.needsProbe {
		select {
		case p.changes <- struct{}{}:
		default:
		}
	}
}

func (p *peerReleases) getRecord(address string) peerRecord {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.records[address]
}

// beginProbe returns the function that records the probe's answer. An answer admits nobody if a process has ended since the call.
func (p *peerReleases) beginProbe(address string) func(isCompatible bool) {
	endCount := p.getRecord(address).endCount
	return func(isCompatible bool) {
		p.updateRecord(address, func(record *peerRecord) {
			if record.needsProbe = false; !isCompatible {
				record.release = releaseIncompatible
			} else if record.endCount == endCount {
				record.release = releaseCompatible
			}
		})
	}
}

// recordFailure takes the result of a dial or a read. A timeout changes nothing, because the peer may only be slow.
func (p *peerReleases) recordFailure(address string, err error) {
	if netError, isNetError := errors.AsType[net.Error](err); err == nil || isNetError && netError.Timeout() ||
		errors.Is(err, context.Canceled) || errors.Is(err, net.ErrClosed) {
		return
	}
	p.updateRecord(address, func(record *peerRecord) {
		if record.endCount++; record.release == releaseCompatible {
			record.release = releaseExpired
		}
	})
}

// monitoredConn reports the end of a connection to a Raft address. An http.Transport keeps reading from an idle one.
type monitoredConn struct {
	net.Conn
	address  string
	releases *peerReleases
}

func (c monitoredConn) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	c.releases.recordFailure(c.address, err)
	return count, err
}

func (c monitoredConn) Close() error {
	c.releases.updateRecord(c.address, func(record *peerRecord) { record.needsProbe = true })
	return c.Conn.Close()
}
