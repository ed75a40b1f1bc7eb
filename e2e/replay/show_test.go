//go:build e2e

package replay

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/archive"
	"vaselka/internal/archive/archivetest"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/media"
	"vaselka/internal/media/fmp4"
	"vaselka/internal/node/launcher"
)

const frameRate, framesPerPart = 30, 6

// show writes a broadcast directly into a cluster's archive, so that a test need not wait for its duration.
type show struct {
	*testing.T
	cluster   *launcher.Cluster
	archive   *archive.Archive
	id        archive.RecordingID
	startDate time.Time
	next      media.Header
	records   []*media.Record
}

func startShow(t *testing.T, environment ...string) *show {
	recordings, archiveURL := archivetest.Open(t)
	config := launcher.Config{NodeCounts: map[topology.Role]int{topology.RoleControl: 1}}
	config.ConfigureNode = func(node *launcher.NodeConfig) {
		node.Environment = append([]string{"VASELKA_ARCHIVE_URL=" + archiveURL}, environment...)
	}
	s := &show{T: t, cluster: harness.StartCluster(t, config), archive: recordings, startDate: time.Now().Add(-13 * time.Hour).Truncate(time.Second)}
	s.id = archive.RecordingID{ChannelID: harness.CreateIngestChannel(t, s.cluster, "shop").ChannelID, BroadcastID: 0xa1}
	s.next = media.Header{Timeline: s.id.BroadcastID, Position: media.Position{Sequence: 5000}, MediaTime: 5000 * media.Timescale, TargetDuration: 1, CaptureDate: s.startDate}
	return s
}

func (s *show) getDate(seconds float64) time.Time {
	return s.startDate.Add(time.Duration(seconds * float64(time.Second)))
}

func (s *show) formatDate(seconds float64) string {
	return s.getDate(seconds).UTC().Format(time.RFC3339Nano)
}

func (s *show) formatURL(name string) string {
	return fmt.Sprintf("%s/replay/shop/%v/%s", s.cluster.PlaybackURL, s.id.BroadcastID, name)
}

func (s *show) setFormat(format media.Format) {
	s.next.Ladder, s.next.InitSections = format.Ladder(), nil
	s.next.InitID++
	for index := range format.Video {
		section, err := fmp4.BuildInitSection(&format.Video[index], format.AudioConfig)
		require.NoError(s, err)
		s.next.InitSections = append(s.next.InitSections, section)
	}
}

// addCounter appends a session of one rung for each height. Each picture shows the number of frames since the show's start.
func (s *show) addCounter(seconds int, encoderOptions string, heights ...int) {
	firstSecond := int(s.next.CaptureDate.Sub(s.startDate) / time.Second)
	var format media.Format
	var tracks [][]media.Frame
	var audio []media.Frame
	for _, height := range heights {
		movie := harness.PipeThroughFFmpeg(s.T, fmt.Sprintf("%s,trim=start=%d,setpts=PTS-STARTPTS,scale=%d:%d -f lavfi -i sine=sample_rate=48000:duration=%d%s -g %d %s"+
			" -c:a aac -f mp4 -movflags empty_moov+default_base_moof+frag_keyframe -", harness.FormatCounterInput(frameRate, float64(firstSecond+seconds)),
			firstSecond, height*16/9, height, seconds, harness.VideoOptions, frameRate, encoderOptions), nil)
		parsed, err := fmp4.ReadFormat(movie)
		require.NoError(s, err)
		parsed.Video[0].Rung = media.Rung{
			Name: fmt.Sprint(height, "p"), Width: height * 16 / 9, Height: height, Bitrate: 1000 * height, Codecs: fmt.Sprintf("avc1.%x,mp4a.40.2", parsed.Video[0].SPS[1:4]),
		}
		format.Video, format.AudioConfig = append(format.Video, parsed.Video[0]), parsed.AudioConfig
		reader, err := fmp4.NewReader(bytes.NewReader(movie))
		require.NoError(s, err)
		tracks, audio = append(tracks, nil), nil
		for frames, err := reader.ReadFrames(); err == nil; frames, err = reader.ReadFrames() {
			for _, frame := range frames {
				if frame.Track == media.AudioTrack {
					audio = append(audio, frame)
				} else {
					tracks[len(tracks)-1] = append(tracks[len(tracks)-1], frame)
				}
			}
		}
	}
	// ffmpeg stretches the first frames by its encoders' delays.
	for _, frames := range tracks {
		for index := range frames {
			frames[index].DecodeTime, frames[index].Duration = int64(index)*media.Timescale/frameRate, media.Timescale/frameRate
		}
	}
	for index := range audio {
		audio[index].DecodeTime, audio[index].Duration = int64(index)*1920, 1920
	}
	s.setFormat(format)
	s.addFrames(seconds, audio, func(rungIndex, frameIndex int) media.Frame { return tracks[rungIndex][frameIndex] })
	s.next.DiscontinuityCount++
}

// addFrames appends frames whose times count from 0.
func (s *show) addFrames(seconds int, audio []media.Frame, getFrame func(rungIndex, frameIndex int) media.Frame) {
	timeOffset := s.next.MediaTime
	for firstIndex := 0; firstIndex < seconds*frameRate; firstIndex += framesPerPart {
		record := &media.Record{Header: s.next}
		record.Duration, record.EndsSegment = framesPerPart*media.Timescale/frameRate, (firstIndex+framesPerPart)%frameRate == 0
		audioCount := 0
		for audioCount < len(audio) && audio[audioCount].DecodeTime+timeOffset < record.MediaTime+record.Duration {
			audioCount++
		}
		for rungIndex := range record.Ladder {
			fragment := fmp4.Fragment{SequenceNumber: fmp4.CalculateSequenceNumber(record.Position), TimeOffset: timeOffset, Audio: audio[:audioCount]}
			for index := range framesPerPart {
				fragment.Video = append(fragment.Video, getFrame(rungIndex, firstIndex+index))
			}
			chunks, size := fragment.AppendSlices(nil)
			data := slices.Concat(chunks...)
			record.Payload = append(record.Payload, data...)
			record.Parts = append(record.Parts, media.RungPart{Size: size, Checksum: media.Checksum(data), IsIndependent: fragment.Video[0].IsKeyframe})
		}
		audio = audio[audioCount:]
		s.addRecord(record)
	}
}

func (s *show) addRecord(record *media.Record) {
	s.records = append(s.records, record)
	s.next.Index++
	s.next.Position, s.next.MediaTime = record.NextPosition(), s.next.MediaTime+record.Duration
	s.next.CaptureDate = s.next.CaptureDate.Add(media.TicksToDuration(record.Duration))
}

func (s *show) addGaps(count int) {
	// The discontinuity follows the gaps.
	s.next.DiscontinuityCount--
	for range count {
		record := &media.Record{Header: s.next}
		record.Kind, record.Duration, record.EndsSegment = media.KindGap, media.Timescale, true
		s.addRecord(record)
	}
	s.next.DiscontinuityCount++
}

func (s *show) startTimeline() {
	s.writeRecords()
	s.next.Timeline++
	s.next.Index, s.next.Sequence, s.next.DiscontinuityCount = 0, s.next.Sequence+100_000, s.next.DiscontinuityCount+1
	s.next.MediaTime = int64(s.next.Sequence) * media.Timescale
}

func (s *show) writeRecords() {
	archivetest.Write(s, s.archive, s.id, "shop", s.records)
	s.records = nil
}

func (s *show) writeEnd() {
	record := &media.Record{Header: s.next}
	record.Kind = media.KindEnd
	s.addRecord(record)
	s.writeRecords()
}

// addDeal adds revisions of one deal, which start at the given seconds, with the prices $1, $2 and so on. It sells out at the last second.
func (s *show) addDeal(id string, seconds ...float64) {
	const duration = 20 * time.Second
	for index, start := range seconds[:len(seconds)-1] {
		cue := media.Cue{
			ID: id, Revision: index + 1, StartDate: s.getDate(start), Duration: s.getDate(seconds[0]).Add(duration).Sub(s.getDate(start)),
			EndDate: s.getDate(seconds[index+1]), EndReason: media.CueUpdated,
			Attributes: []media.CueAttribute{{Name: "TITLE", Value: "Linen <b>" + id}, {Name: "PRICE", Value: fmt.Sprint("$", index+1)}},
		}
		if index == len(seconds)-2 {
			cue.EndReason = media.CueSoldOut
		}
		s.next.Cues = append(slices.Clip(s.next.Cues), cue)
	}
}

// writeVariedShow writes 4 s, a gap of 3 s, 3 s, a new timeline of 5 s with another ladder and B-frames, and a last gap of 2 s.
// It returns the index of each picture.
func (s *show) writeVariedShow() (indexes []int) {
	s.addDeal("shirt", 1.5, 2.5, 8)
	s.addDeal("scarf", 12, 14)
	s.addCounter(4, "", 72, 144)
	s.addGaps(3)
	s.addCounter(3, "", 72, 144)
	s.startTimeline()
	s.addCounter(5, "-profile:v high -coder cabac -8x8dct 1 -bf 2 -slices 2", 108)
	s.addGaps(2)
	s.writeEnd()
	for index := range 15 * frameRate {
		if index < 4*frameRate || index >= 7*frameRate {
			indexes = append(indexes, index)
		}
	}
	return indexes
}
