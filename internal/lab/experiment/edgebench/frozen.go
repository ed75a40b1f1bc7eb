//go:build linux

package edgebench

import (
	"vaselka/internal/lab/experiment/edgebench/mirror"
	"vaselka/internal/lab/load/httpclient"
)

// maxFrozenRequestCount stays below the 100 concurrent streams that HTTP/2 servers allow at least.
const maxFrozenRequestCount = 96

// frozenViewer requests every new playlist and part on an HTTP/2 connection, and never reads a response. A server
// may close the connection.
type frozenViewer struct {
	conn         httpclient.Conn
	isConnected  bool
	requestCount int
}

func (v *frozenViewer) HandleConnected() {
	v.isConnected = true
	v.conn.PauseReading()
}

func (v *frozenViewer) HandleDisconnected(error)       { v.isConnected = false }
func (v *frozenViewer) HandleReadable()                {}
func (v *frozenViewer) HandleHeader(httpclient.Header) {}
func (v *frozenViewer) HandleBody([]byte)              {}
func (v *frozenViewer) HandleEnd(error)                {}

func (v *frozenViewer) requestNext(listing *mirror.Listing) {
	if v.isConnected && v.requestCount < maxFrozenRequestCount {
		v.requestCount += 2
		v.conn.Send([]byte(listing.NextPath), v)
		v.conn.Send([]byte(listing.HintPath), v)
	}
}
