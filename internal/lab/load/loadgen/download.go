package loadgen

import (
	"errors"
	"net/http"
	"slices"
	"strconv"
	"time"

	"vaselka/internal/lab/check/history"
	"vaselka/internal/lab/load/content"
	"vaselka/internal/lab/load/httpclient"
	"vaselka/internal/lab/load/viewer"
	"vaselka/internal/media/fmp4"
	"vaselka/player"
)

// download receives one response. Any call of the sink may cancel the download, which is then reused at once.
type download struct {
	transport  *transport
	connection *connection
	request    player.Request
	channel    *channel
	header     httpclient.Header
	// sendTime is set by a sink that needs it.
	sendTime time.Duration
	// name[:pathSize] is the request's path. Within a segment, the index of the current part follows it.
	name     []byte
	pathSize int

	// text is the body of a playlist or an error.
	text     []byte
	verifier content.MediaVerifier
	splitter fmp4.PartSplitter
	// hasPartialPart reports that the body so far ends within a part of a segment.
	hasPartialPart bool
	// isSampled reports that every byte is verified even if the transport discards bodies.
	isSampled bool
	// record is nil unless the session is in the history.
	record *responseRecord
}

func (d *download) isText() bool {
	kind := d.request.Kind
	return kind == player.RequestMultivariant || kind == player.RequestPlaylist || d.header.Status != http.StatusOK
}

// HandleSent keeps a connection's set-up out of the recorded time, because the edge has not seen the request by then.
func (d *download) HandleSent(writeTime, packetTime time.Time) {
	if d.record != nil {
		d.record.response.SendTime, d.record.packetTime = history.ConvertTime(writeTime), packetTime
	}
}

func (d *download) HandleHeader(header httpclient.Header) {
	if d.header = header; header.Status == http.StatusOK {
		d.transport.sink.HandleHeaders(d.request.ID, header.Status)
	}
}

func (d *download) HandleBody(data []byte) {
	t := d.transport
	d.countBodyBytes(len(data))
	switch {
	case d.isText():
		if d.text == nil {
			d.text = t.network.takeTextBuffer()
		}
		if d.text = content.AppendText(d.text, data); d.header.Status != http.StatusOK {
			return
		}
	case d.request.Kind == player.RequestSegment:
		d.readSegment(data)
		return
	case t.verifiesMedia:
		d.verifier.Write(&t.network.cache.media, d.name, data)
	}
	t.sink.HandleBody(d.request.ID, len(data))
}

func (d *download) countBodyBytes(size int) {
	traffic := &d.transport.network.traffic
	if traffic.BodyBytes += int64(size); d.request.IsPrefetch {
		traffic.Swipes.PrefetchBytes += int64(size)
	}
}

// CanDiscard implements httpclient.Discarder.
func (d *download) CanDiscard() bool {
	return d.request.Kind == player.RequestPart && !d.isSampled && d.verifier.CanDiscard()
}

func (d *download) HandleDiscarded(size int) {
	d.countBodyBytes(size)
	d.verifier.Discard(size)
	d.transport.sink.HandleBody(d.request.ID, size)
}

func (d *download) readSegment(data []byte) {
	t, id := d.transport, d.request.ID
	isActive := func() bool { return d.transport == t && d.request.ID == id }
	d.record.appendSegmentBytes(data)
	for len(data) > 0 && isActive() {
		if !d.hasPartialPart {
			d.name = strconv.AppendInt(append(d.name[:d.pathSize], '#'), int64(d.request.Position.Part), 10)
		}
		size, endsPart := d.splitter.Split(data)
		if t.verifiesMedia {
			d.verifier.Write(&t.network.cache.media, d.name, data[:size])
		}
		d.hasPartialPart, data = !endsPart, data[size:]
		if t.sink.HandleBody(id, size); !endsPart || !isActive() {
			continue
		}
		part, err := d.finishMedia()
		if err != nil {
			d.connection.conn.Cancel(d)
			d.reject(err)
			return
		}
		t.network.traffic.PartCount++
		if t.sink.handlePart(d, part); isActive() {
			d.request.Position.Part++
		}
	}
}

func (d *download) HandleEnd(err error) {
	t, id, header := d.transport, d.request.ID, d.header
	if err == nil && header.Status == 0 {
		err = errors.New("the response has no status")
	}
	switch {
	case err != nil:
		t.network.traffic.Failures.add("request: "+err.Error(), 1)
		d.abandon()
		t.sink.HandleFailure(id)
	case header.Status != http.StatusOK:
		if header.Status != http.StatusNoContent { // That answers a player that prepares a swipe.
			t.network.traffic.addStatus(header.Status, header.Reason)
		}
		d.record.setText(string(d.text))
		d.finish()
		t.sink.HandleRefusal(id, header.Status, header.Reason)
	default:
		document, err := d.finishBody()
		if err != nil {
			d.reject(err)
			return
		}
		if document.Playlist != nil {
			t.sink.observePlaylist(d.channel, document.Playlist)
		}
		d.finish()
		t.sink.HandleEnd(id, document)
	}
}

// finishBody parses or verifies a complete body.
func (d *download) finishBody() (document viewer.Document, err error) {
	t, cache := d.transport, d.transport.network.cache
	switch d.request.Kind {
	case player.RequestMultivariant:
		if d.transport.region != nil {
			d.transport.aliasDialCount = 0
		}
		// Relative URIs depend on the playlist's URL, so it is part of the key.
		body, url := d.text, d.request.Source.URL()
		d.text = append(d.text, url...)
		parsed := content.FindOrParse(&cache.multivariants, d.text, body, func(text []byte) (*player.Multivariant, error) {
			return player.ParseMultivariant(text, url)
		})
		d.record.setText(parsed.Text)
		return viewer.Document{Multivariant: parsed.Value}, parsed.Err
	case player.RequestPlaylist:
		parsed := content.FindOrParse(&cache.playlists, d.text, d.text, player.ParsePlaylist)
		d.record.setText(parsed.Text)
		document := viewer.Document{Playlist: parsed.Value, BitrateCeiling: player.ParseBitrateCeiling(d.header.CMSDDynamic)}
		document.UpstreamDelay = player.ParseUpstreamDelay(d.header.ServerTiming)
		if d.transport.network.readsSendTimes {
			document.SendTime = player.ParseSendTime(d.header.ServerTiming)
		}
		if d.request.Source.IsOnCDN() {
			d.readCDNFields(&document)
		}
		return document, parsed.Err
	case player.RequestSegment:
		if d.hasPartialPart {
			err = errors.New("the segment ends within a part")
		}
		return document, err
	}
	if d.verifier.HasDiscarded() {
		t.network.traffic.DiscardedPartCount++
	}
	part, err := d.finishMedia()
	d.record.setMedia(part)
	if err == nil && d.request.Kind == player.RequestPart {
		t.network.traffic.PartCount++
		t.sink.handlePart(d, part) // For a part request, this causes no action.
	}
	return document, err
}

func (d *download) finishMedia() (*history.Media, error) {
	t := d.transport
	if !t.verifiesMedia {
		return nil, nil
	}
	described := d.verifier.Finish(&t.network.cache.media, d.name, content.Expectation{
		Channel: d.channel.id, Rung: d.request.Source.Name, IsInit: d.request.Kind == player.RequestInit,
	})
	if described.Error != "" {
		return described, errors.New(described.Error)
	}
	return described, nil
}

// reject ends a download whose content is wrong.
func (d *download) reject(err error) {
	t, id := d.transport, d.request.ID
	t.network.traffic.InvalidBodies.add(d.connection.target.Authority+string(d.name)+": "+err.Error(), 1)
	d.finish()
	t.sink.HandleFailure(id)
}

// abandon ends a download that has no complete response.
func (d *download) abandon() {
	d.header = httpclient.Header{}
	d.finish()
}

func (d *download) finish() {
	t := d.transport
	d.record.finish(d.header, t.network, d.connection.conn)
	index := slices.Index(t.downloads, d)
	t.downloads = slices.Delete(t.downloads, index, index+1)
	t.network.releaseDownload(d)
}
