package ingest

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net"
	"slices"
	"strings"
	"time"

	"vaselka/internal/media"
	"vaselka/internal/origin/native"
)

const (
	// adapterSilenceTimeout closes the connection of an RTMP or HTTP encoder. It outlasts an uplink stall, because
	// ffmpeg does not reconnect.
	adapterSilenceTimeout = 30 * time.Second
	// adapterFlushTimeout bounds the wait for the last frames of an encoder that has disconnected.
	adapterFlushTimeout = 2 * time.Second
	// authenticationTimeout bounds the check of a stream key.
	authenticationTimeout = 2 * time.Second
	// lingerTimeout is how long a refused encoder has to read the reason before its socket is reset.
	lingerTimeout = time.Second
)

// frameSource is the demultiplexer of an adapter's protocol.
type frameSource interface {
	ReadFrames() ([]media.Frame, error)
	// Format describes the frames read so far. Its tracks are in any order, and have no names.
	Format() media.Format
}

// credentials are the last two segments of an encoder's URL.
type credentials struct {
	channel   string
	streamKey string
}

func (s *Server) authenticatePath(ctx context.Context, stream *adapterConn, path string) (credentials, error) {
	if stream.refusal != nil {
		return credentials{}, stream.refusal
	}
	segments := strings.Split(strings.Trim(path, "/"), "/")
	if len(segments) < 2 {
		// The path is not quoted, because it may be the stream key.
		return credentials{}, native.NewRefusal(native.ReasonUnauthorized, "URL path has one segment, expected /CHANNEL/STREAM_KEY")
	}
	found := credentials{channel: segments[len(segments)-2], streamKey: segments[len(segments)-1]}
	ctx, cancel := context.WithTimeout(ctx, authenticationTimeout)
	defer cancel()
	err := s.Handler.Authenticate(ctx, found.channel, found.streamKey)
	stream.isAuthenticated = err == nil
	return found, err
}

type timedFrames struct {
	frames      []media.Frame
	arrivalTime time.Time
}

// publishSource probes source, and then publishes it as one session until reading or publishing fails.
func (s *Server) publishSource(ctx context.Context, encoder credentials, source frameSource) error {
	measured := probe{tracks: map[int]*probedTrack{}}
	var probed []timedFrames
	for !measured.isComplete() {
		frames, err := source.ReadFrames()
		if errors.Is(err, io.EOF) {
			return errors.New("the stream ended before its second video keyframe")
		}
		if err = cmp.Or(err, measured.addFrames(frames)); err != nil {
			return err
		}
		probed = append(probed, timedFrames{frames, time.Now()})
	}
	format, mappings, err := measured.buildFormat(source.Format())
	if err != nil {
		return err
	}
	publisher, err := native.NewPublisher(native.PublisherConfig{
		Channel:           encoder.channel,
		StreamKey:         encoder.streamKey,
		Format:            format,
		TLSConfig:         s.PeerTLSConfig,
		Logger:            s.Logger,
		ListPeerAddresses: s.Handler.ListPeerAddresses,
	})
	if err != nil {
		return err
	}
	s.Logger.Info("encoder probed", "channel", encoder.channel, "ladder", format.Ladder(), "keyframe_interval", format.KeyframeInterval)
	err = copyFrames(publisher, source, probed, mappings)
	// A disconnect does not end the broadcast: RTMP and HTTP cannot tell a host who leaves from one who will reconnect.
	ctx, cancel := context.WithTimeout(ctx, adapterFlushTimeout)
	defer cancel()
	if refusal, isRefusal := errors.AsType[*native.Refusal](publisher.Close(ctx)); isRefusal {
		return refusal
	}
	return err
}

func copyFrames(publisher *native.Publisher, source frameSource, probed []timedFrames, mappings []trackMapping) error {
	for _, batch := range probed {
		if err := publisher.WriteFramesAt(mapFrames(batch.frames, mappings), batch.arrivalTime); err != nil {
			return err
		}
	}
	for {
		frames, err := source.ReadFrames()
		if err != nil {
			return err
		}
		if err := publisher.WriteFrames(mapFrames(frames, mappings)...); err != nil {
			return err
		}
	}
}

// mapFrames converts frames in place, and interleaves them so that a part's audio precedes its last video frame.
func mapFrames(frames []media.Frame, mappings []trackMapping) []media.Frame {
	for index := range frames {
		if frame := &frames[index]; frame.Track != media.AudioTrack {
			mapping := mappings[frame.Track]
			frame.Track = mapping.rungIndex
			frame.DecodeTime -= int64(mapping.decodeShift)
			frame.CompositionOffset += mapping.decodeShift
		}
	}
	getOrder := func(frame media.Frame) int64 {
		if frame.Track == media.AudioTrack {
			return frame.DecodeTime
		}
		return frame.DecodeTime + int64(frame.Duration)
	}
	slices.SortStableFunc(frames, func(a, b media.Frame) int { return cmp.Compare(getOrder(a), getOrder(b)) })
	return frames
}

// describeAdapterError returns the refusal that an encoder is sent, or nil if it has closed its connection.
func (s *Server) describeAdapterError(encoder credentials, err error) *native.Refusal {
	if refusal, isRefusal := errors.AsType[*native.Refusal](err); isRefusal {
		return refusal
	}
	if _, isNetworkError := errors.AsType[net.Error](err); isNetworkError || errors.Is(err, io.EOF) {
		return nil
	}
	refusal := native.NewRefusal(native.ReasonInvalidInput, "%v", err)
	s.Handler.RecordRefusal(encoder.channel, refusal)
	return refusal
}

// adapterConn renews its deadline with each read, once its encoder is authenticated.
type adapterConn struct {
	net.Conn
	// refusal is set if the connection is refused whatever its credentials.
	refusal         error
	isAuthenticated bool
}

func (c *adapterConn) Read(buffer []byte) (int, error) {
	if c.isAuthenticated {
		_ = c.SetDeadline(time.Now().Add(adapterSilenceTimeout)) // Read reports a closed socket.
	}
	return c.Conn.Read(buffer)
}

// linger discards input until the encoder closes the connection or lingerTimeout passes.
func (c *adapterConn) linger() {
	_ = c.SetDeadline(time.Now().Add(lingerTimeout))
	_, _ = io.Copy(io.Discard, c.Conn)
}
