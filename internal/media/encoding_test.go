package media_test

import (
	"bytes"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/media"
	"vaselka/internal/media/codec"
)

// buildHeaderOfVersion2 sets every field that version 2 and its extension have.
func buildHeaderOfVersion2() media.Header {
	date := time.Date(2027, time.January, 7, 12, 0, 0, 0, time.UTC)
	cue := media.Cue{
		ID: "deal", Revision: 2, StartDate: date, Duration: time.Minute, EndDate: date.Add(time.Second), EndReason: media.CueSoldOut,
		Attributes: []media.CueAttribute{{Name: "TITLE", Value: "Kettle"}, {Name: "NOTE"}},
	}
	header := media.Header{
		Timeline: 1 << 63, Index: 2, Position: media.Position{Sequence: 3, Part: 4}, Kind: media.KindGap, EndsSegment: true, TargetDuration: 5,
		MediaTime: -6, Duration: 7, CaptureDate: date, SourceDelay: 8 * time.Microsecond, IsSourceDelayMeasured: true, DiscontinuityCount: 9,
		Ladder: media.Ladder{{Name: "240p", Width: 426, Height: 240, Bitrate: 300_000, Codecs: "avc1.42c015", FrameRate: 29.97}, {}},
		InitID: 10, InitSections: [][]byte{[]byte("init"), nil}, GapStartDate: date.Add(-time.Second), ResumeState: []byte("state"),
		Events: []media.Event{
			{Type: media.EventHostLate, BroadcastID: 7, Position: media.Position{Sequence: 3, Part: 1}, Time: date, SourceDelay: 3 * time.Second},
			{Type: media.EventCueEnded, BroadcastID: 7, Position: media.Position{Sequence: 4}, Time: date, Cue: cue},
		},
		Parts: []media.RungPart{{Size: 11, Checksum: 1 << 31, IsIndependent: true}, {}},
	}
	cue.Tracking = media.CueTracking{EndRecordDate: date.Add(2 * time.Second), FirstAttributesHash: 5, RequestIDs: []uint64{1 << 63, 0}}
	header.Cues = []media.Cue{cue}
	return header
}

func decodeHeader(data []byte) (media.Header, error) {
	decoder := codec.NewDecoder(data)
	return media.DecodeHeader(decoder), decoder.Err()
}

func TestHeaderOfVersion2StillDecodes(t *testing.T) {
	data, err := os.ReadFile("testdata/header-version-2")
	require.NoError(t, err)
	decoded, err := decodeHeader(data)
	require.NoError(t, err)
	require.Equal(t, buildHeaderOfVersion2(), decoded)

	data[bytes.Index(data, []byte("\xffvaselka-ext"))-4] = 0xff
	_, err = decodeHeader(data)
	require.ErrorContains(t, err, "extension")
}

// The file fixes the numbers and types of the fields, which a round trip alone would let change.
func TestHeaderOfVersion3KeepsItsBytes(t *testing.T) {
	data, err := os.ReadFile("testdata/header-version-3")
	require.NoError(t, err)
	expected := buildHeaderOfVersion2()
	require.Equal(t, data, expected.MarshalHeader())
	decoded, err := decodeHeader(data)
	require.NoError(t, err)
	require.Equal(t, expected, decoded)
}

func TestHeaderKeepsTheFieldsOfALaterRelease(t *testing.T) {
	header, laterValue := buildHeaderOfVersion2(), "later"
	data := codec.Marshal([]byte{3}, func(f *codec.Fields) {
		header.VisitFields(f)
		codec.Text(f, 1000, &laterValue)
	})
	decoded, err := decodeHeader(data)
	require.NoError(t, err)
	require.Equal(t, header.Events, decoded.Events)
	require.Equal(t, data, decoded.MarshalHeader())
}
