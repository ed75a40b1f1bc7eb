//go:build linux

package roofline

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"strconv"
	"unsafe"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

const (
	frameHeaderSize = 9
	streamIDOffset  = 5
	maxFrameSize    = 16384
)

// response holds the bytes of one or two responses, which belong to one loop and are patched for each client.
type response struct {
	data []byte
	// streamIDOffsets locates the stream ID of every HTTP/2 frame of each response.
	streamIDOffsets [2][]int
}

func buildResponse(usesHTTP2 bool, contentType string, body []byte) *response {
	if !usesHTTP2 {
		const format = "HTTP/1.1 200 OK\r\nContent-Type: %s\r\nContent-Length: %d\r\n\r\n%s"
		return &response{data: slices.Grow(fmt.Appendf(nil, format, contentType, len(body), body), 1)}
	}
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	_ = encoder.WriteField(hpack.HeaderField{Name: ":status", Value: "200"})
	_ = encoder.WriteField(hpack.HeaderField{Name: "content-type", Value: contentType, Sensitive: true})
	_ = encoder.WriteField(hpack.HeaderField{Name: "content-length", Value: strconv.Itoa(len(body)), Sensitive: true})
	built := new(response)
	built.appendFrame(http2.FrameHeaders, http2.FlagHeadersEndHeaders, block.Bytes())
	for ; len(body) > maxFrameSize; body = body[maxFrameSize:] {
		built.appendFrame(http2.FrameData, 0, body[:maxFrameSize])
	}
	built.appendFrame(http2.FrameData, http2.FlagDataEndStream, body)
	return built
}

func (r *response) appendFrame(frameType http2.FrameType, flags http2.Flags, payload []byte) {
	r.streamIDOffsets[0] = append(r.streamIDOffsets[0], len(r.data)+streamIDOffset)
	r.data = binary.BigEndian.AppendUint32(r.data, uint32(len(payload))<<8|uint32(frameType))
	r.data = slices.Grow(append(append(r.data, byte(flags), 0, 0, 0, 0), payload...), 1)
}

func joinResponses(first, second *response) *response {
	if second == nil {
		return nil
	}
	joined := &response{data: slices.Grow(slices.Concat(first.data, second.data), 1)}
	joined.streamIDOffsets[0] = first.streamIDOffsets[0]
	for _, offset := range second.streamIDOffsets[0] {
		joined.streamIDOffsets[1] = append(joined.streamIDOffsets[1], len(first.data)+offset)
	}
	return joined
}

func (r *response) setStreamIDs(streamIDs []uint32) {
	for index, streamID := range streamIDs {
		for _, offset := range r.streamIDOffsets[index] {
			binary.BigEndian.PutUint32(r.data[offset:], streamID)
		}
	}
}

func (l *loop) parseRequest(client *connection, input []byte) {
	path, _, _ := bytes.Cut(bytes.TrimPrefix(input, []byte("GET ")), []byte(" "))
	l.handleRequest(client, 1, unsafe.String(unsafe.SliceData(path), len(path)))
}

func (l *loop) parseFrames(client *connection, input []byte) {
	if !client.hasPreface {
		client.hasPreface, input = true, bytes.TrimPrefix(input, []byte(http2.ClientPreface))
		client.decoder = hpack.NewDecoder(4096, func(field hpack.HeaderField) {
			if field.Name == ":path" {
				l.decodedPath = field.Value
			}
		})
		var settings response
		settings.appendFrame(http2.FrameSettings, 0, nil)
		settings.appendFrame(http2.FrameSettings, http2.FlagSettingsAck, nil)
		l.write(client, settings.data)
	}
	for len(input) >= frameHeaderSize {
		end := min(len(input), frameHeaderSize+int(binary.BigEndian.Uint32(input)>>8))
		if http2.FrameType(input[3]) == http2.FrameHeaders {
			streamID, block := binary.BigEndian.Uint32(input[streamIDOffset:]), input[frameHeaderSize:end]
			path, isKnown := l.paths[string(block)]
			if !isKnown || streamID == 1 {
				if _, err := client.decoder.Write(block); err != nil {
					l.remove(client)
					return
				}
				path, l.paths[string(block)] = l.decodedPath, l.decodedPath
			}
			l.handleRequest(client, streamID, path)
		}
		input = input[end:]
	}
}
