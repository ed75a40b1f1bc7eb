// Package srt accepts MPEG transport streams over Secure Reliable Transport, which retransmits lost UDP packets within a
// fixed latency. gosrt provides the protocol.
package srt

import (
	"net"
	"strings"
	"time"

	gosrt "github.com/datarhei/gosrt"
)

const (
	// DefaultLatency allows four retransmissions at a round trip of 100 ms. An encoder may ask for more.
	DefaultLatency = 500 * time.Millisecond
	// silenceTimeout is twice the default of encoders, so that they decide when an uplink has failed.
	silenceTimeout = 10 * time.Second
)

// Listen opens a UDP listener.
func Listen(address string, latency time.Duration) (gosrt.Listener, error) {
	resolved, err := net.ResolveUDPAddr("udp", address)
	if err != nil {
		return nil, err
	}
	config := gosrt.DefaultConfig()
	config.ReceiverLatency, config.PeerIdleTimeout = latency, silenceTimeout
	return gosrt.Listen("srt", resolved.String(), config)
}

// ParseStreamID returns the path that a stream ID holds: all of it, or the resource in the syntax "#!::r=PATH,m=publish"
// of SRT's access control guidelines.
func ParseStreamID(streamID string) (path string) {
	pairs, hasPairs := strings.CutPrefix(streamID, "#!::")
	if !hasPairs {
		return streamID
	}
	for pair := range strings.SplitSeq(pairs, ",") {
		if resource, isResource := strings.CutPrefix(pair, "r="); isResource {
			return resource
		}
	}
	return ""
}

// ReadLatency returns the latency that a connection has negotiated.
func ReadLatency(conn gosrt.Conn) time.Duration {
	var statistics gosrt.Statistics
	conn.Stats(&statistics)
	return time.Duration(statistics.Instantaneous.MsRecvTsbPdDelay) * time.Millisecond
}
