package ingest

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"vaselka/internal/cluster/topology"
	"vaselka/internal/media"
	"vaselka/internal/origin/native"
)

// frameSource is the demultiplexer of an adapter's protocol.
type frameSource interface {
	ReadFrames() ([]media.Frame, error)
	// Format describes the frames read so far. Its tracks are in any order, and have no names.
	Format() media.Format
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
		Channel:     encoder.channel,
		StreamKey:   encoder.streamKey,
		Format:      format,
		TLSConfig:   s.PeerTLSConfig,
		Logger:      s.Logger,
		ListOrigins: func() []topology.Node { return s.listOrigins(encoder.channel) },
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
