package media_test

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/media"
	"vaselka/internal/media/mediatest"
)

// buildReferenceRecord returns a part of the reference ladder with its sizes divided by sizeDivisor, and one running cue.
func buildReferenceRecord(sizeDivisor int) *media.Record {
	record := &media.Record{Header: media.Header{
		Timeline: 1 << 63, Index: 9000, Position: media.Position{Sequence: 1_000_000, Part: 2}, TargetDuration: 1, MediaTime: 162_000_000,
		Duration: 18000, CaptureDate: mediatest.StartDate, SourceDelay: 300 * time.Millisecond, InitID: 1 << 63, ResumeState: make([]byte, 450),
		Cues: []media.Cue{{
			ID: "deal", Revision: 1, StartDate: mediatest.StartDate, Duration: time.Minute, Attributes: []media.CueAttribute{{Name: "TITLE", Value: "Kettle"}},
		}},
	}}
	for index, bitrate := range []int{300_000, 700_000, 1_400_000, 2_800_000, 5_000_000} {
		height, part := 240*(index+1), bytes.Repeat([]byte{byte(index)}, bitrate/40/sizeDivisor)
		record.Ladder = append(record.Ladder, media.Rung{
			Name: fmt.Sprintf("%dp", height), Width: height * 16 / 9, Height: height, Bitrate: bitrate, Codecs: "avc1.42c01f,mp4a.40.2", FrameRate: 30,
		})
		record.Parts, record.Payload = append(record.Parts, media.RungPart{Size: len(part), Checksum: media.Checksum(part)}), append(record.Payload, part...)
	}
	return record
}

// BenchmarkRecordEncoding measures what one hop between nodes spends on a record's encoding, decoding and checksums.
func BenchmarkRecordEncoding(b *testing.B) {
	for _, sizeDivisor := range []int{1, 50} {
		record := buildReferenceRecord(sizeDivisor)
		data := marshalRecord(record)
		b.Run(fmt.Sprintf("payload=%d", len(record.Payload)), func(b *testing.B) {
			var err error
			for b.Loop() {
				record.MarshalHeader()
				_, err = media.UnmarshalRecord(data)
			}
			require.NoError(b, err)
			b.ReportMetric(float64(len(data)-len(record.Payload)), "header-bytes")
		})
	}
}
