//go:build linux

package edgebench

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"

	"vaselka/internal/lab/experiment/edgebench/mirror"
	"vaselka/internal/lab/load/content"
	"vaselka/internal/lab/load/httpclient"
	"vaselka/internal/transport/eventloop"
)

// reconnectDelay is the Retry-After of a refusal.
const reconnectDelay = time.Second

// viewer follows the live edge of one stream, in rounds. A round is a blocking playlist request, with the request for
// the hinted part if the client style says so, or a request for one listed part.
type viewer struct {
	group        *viewerGroup
	playlistPath string
	expectation  content.Expectation
	reconnection *eventloop.Timer

	// joinTime is set for a viewer that arrives during the window.
	joinTime, dialTime time.Time

	// conn is nil between two connections.
	conn        httpclient.Conn
	isConnected bool
	// listing is nil until the connection's first playlist. lastPart is the newest part that is not needed any more.
	listing  *mirror.Listing
	lastPart string
	// lastIngestTime belongs to the newest part that was received.
	lastIngestTime time.Time

	playlist     playlistDownload
	part         partDownload
	pendingCount int
}

type playlistDownload struct {
	viewer   *viewer
	sendTime time.Time
	header   httpclient.Header
	body     []byte
}

type partDownload struct {
	viewer   *viewer
	path     string
	name     []byte
	header   httpclient.Header
	verifier content.MediaVerifier
}

func (v *viewer) connect() {
	v.conn, v.dialTime = httpclient.Dial(v.group.loop, v.group.crowd.target, v), time.Now()
}

func (v *viewer) HandleConnected() {
	v.isConnected = true
	if v.group.isStarted {
		v.startRound()
	}
}

func (v *viewer) HandleReadable() {}

func (v *viewer) HandleDisconnected(err error) {
	if v.isConnected || !v.group.crowd.load.expectsRetries {
		v.fail(fmt.Errorf("connection lost: %w", err))
		return
	}
	v.handleRefusal()
}

func (v *viewer) disconnect() {
	if v.conn != nil {
		v.conn.Close()
	}
	v.reconnection.Stop()
	v.part.verifier.Reset()
	v.conn, v.isConnected, v.listing, v.pendingCount = nil, false, nil, 0
}

func (v *viewer) fail(err error) {
	v.group.measurement.addError(err)
	v.reconnectLater()
}

func (v *viewer) handleRefusal() {
	v.group.measurement.addRefusal(time.Since(v.dialTime))
	v.reconnectLater()
}

func (v *viewer) reconnectLater() {
	v.disconnect()
	v.reconnection.Reset(v.group.loop.Now().Add(reconnectDelay))
}

func (v *viewer) isInherited() bool { return !v.joinTime.IsZero() }

// isIdle reports that the viewer waits for the start or for a publication.
func (v *viewer) isIdle() bool { return v.isConnected && v.pendingCount == 0 }

func (v *viewer) startRound() {
	if v.listing == nil {
		v.requestPlaylist(v.playlistPath)
		return
	}
	missingParts, isListed := v.listing.ListPartsAfter(v.lastPart)
	switch {
	case !isListed && v.group.crowd.load.expectsRetries:
		v.lastPart = v.listing.LastPart()
		v.requestPlaylist(v.listing.NextPath)
	case !isListed:
		v.fail(errors.New("the last received part is not in the playlist"))
	case len(missingParts) > 0:
		v.requestPart(missingParts[0])
	case v.group.crowd.isStatic() && !v.listing.Next.IsBefore(v.group.publishedEnd):
	default:
		v.requestPlaylist(v.listing.NextPath)
		if v.group.crowd.style == StyleHinted {
			v.requestPart(v.listing.HintPath)
		}
	}
}

func (v *viewer) requestPlaylist(path string) {
	v.pendingCount++
	v.playlist.sendTime, v.playlist.body = time.Now(), v.playlist.body[:0]
	buffer := v.group.pathBuffer[:0]
	if before, query, hasQuery := strings.Cut(path, "?"); hasQuery && v.group.crowd.isStatic() {
		buffer = append(append(append(buffer, before...), "%3F"...), query...) // The query is part of the file name.
	} else {
		buffer = append(buffer, path...)
	}
	v.group.pathBuffer = buffer
	v.conn.Send(buffer, &v.playlist)
}

func (v *viewer) requestPart(path string) {
	v.pendingCount++
	v.part.path, v.part.name = path, append(v.part.name[:0], path...)
	v.conn.Send(v.part.name, &v.part)
}

func (v *viewer) finishRequest(err error) {
	if v.pendingCount--; err != nil {
		v.fail(err)
	} else if v.pendingCount == 0 {
		v.startRound()
	}
}

func (d *playlistDownload) HandleHeader(header httpclient.Header) { d.header = header }
func (d *playlistDownload) HandleBody(data []byte)                { d.body = content.AppendText(d.body, data) }

func (d *playlistDownload) HandleEnd(err error) {
	v, measurement := d.viewer, &d.viewer.group.measurement
	if v.listing != nil {
		measurement.addBlockingTime(time.Since(d.sendTime))
	}
	switch {
	case err != nil:
		v.fail(err)
	case d.header.Status == http.StatusOK:
		v.finishRequest(d.acceptListing())
	case d.header.Status == http.StatusServiceUnavailable && d.header.Reason == "overloaded" && v.listing == nil:
		v.handleRefusal()
	case d.header.Status == http.StatusServiceUnavailable && v.group.crowd.load.expectsRetries:
		measurement.retryCount++
		v.finishRequest(nil)
	default:
		v.fail(fmt.Errorf("a playlist has status %d %s", d.header.Status, d.header.Reason))
	}
}

func (d *playlistDownload) acceptListing() error {
	v := d.viewer
	document := content.FindOrParse(&v.group.crowd.listings, d.body, d.body, func(text []byte) (*mirror.Listing, error) {
		return mirror.ParseListing(v.playlistPath, text)
	})
	switch {
	case document.Err != nil:
		return document.Err
	case v.listing == nil:
		v.lastPart = document.Value.LastPart()
	case !v.listing.Next.IsBefore(document.Value.Next):
		return errors.New("a blocking playlist does not list the requested part")
	}
	v.listing = document.Value
	return nil
}

func (d *partDownload) HandleHeader(header httpclient.Header) { d.header = header }

func (d *partDownload) HandleBody(data []byte) {
	d.verifier.Write(&d.viewer.group.crowd.media, d.name, data)
}

func (d *partDownload) HandleEnd(err error) {
	v := d.viewer
	if err == nil && d.header.Reason == "overloaded" && v.lastIngestTime.IsZero() {
		v.handleRefusal()
		return
	}
	if err == nil && d.header.Status != http.StatusOK {
		err = fmt.Errorf("a part has status %d", d.header.Status)
	}
	if err != nil {
		v.fail(err)
		return
	}
	part := d.verifier.Finish(&v.group.crowd.media, d.name, v.expectation)
	if part.Error != "" {
		v.fail(errors.New(part.Error))
		return
	}
	if v.isInherited() && v.lastIngestTime.IsZero() {
		v.group.measurement.addJoinTime(time.Since(v.joinTime))
	}
	v.lastPart, v.lastIngestTime = d.path, content.GetIngestTime(part)
	v.group.measurement.addPart(v.lastIngestTime, part.Size)
	v.finishRequest(nil)
}
