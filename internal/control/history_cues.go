package control

import (
	"bytes"
	"compress/flate"
	"context"
	"encoding/json"
	"errors"
	"io"

	"vaselka/internal/archive"
	"vaselka/internal/control/admin"
)

// Four hours of auctions have 288,000 revisions, and this process runs etcd. A response therefore holds them as compressed JSON, of about
// 20 bytes each. It is complete before its status is sent, so a failure of the archive truncates none.

// emptyCues occurs in the encoding of each admin.Broadcast once, because a quote within a string is escaped.
const emptyCues = `"cues":[]`

// describeRecording returns the cues in CompressedCues, and none with an error.
func describeRecording(ctx context.Context, recording *archive.Recording) (admin.Broadcast, error) {
	broadcast, cueCount := describeSummary(recording), 0
	var compressed bytes.Buffer
	var compressor *flate.Writer
	for cue, err := range recording.IterateCues(ctx) {
		if err != nil {
			return broadcast, err
		}
		data, err := json.Marshal(describeCue(cue))
		if err != nil {
			return broadcast, err
		}
		// Neither a valid level nor a bytes.Buffer fails.
		if cueCount++; compressor == nil {
			compressor, _ = flate.NewWriter(&compressed, flate.BestSpeed)
		} else {
			_, _ = compressor.Write([]byte(","))
		}
		_, _ = compressor.Write(data)
	}
	if compressor == nil {
		return broadcast, nil
	}
	err := compressor.Close()
	broadcast.CompressedCues, broadcast.CompressedCueCount = compressed.Bytes(), cueCount
	return broadcast, err
}

// encodeResponse writes value as a line of JSON, with the CompressedCues of its broadcasts.
func encodeResponse(writer io.Writer, value any) error {
	var broadcasts []admin.Broadcast
	switch value := value.(type) {
	case admin.Broadcast:
		broadcasts = []admin.Broadcast{value}
	case admin.BroadcastList:
		broadcasts = value.Broadcasts
	}
	data, err := json.Marshal(value)
	for index := 0; index < len(broadcasts) && err == nil; index++ {
		end := bytes.Index(data, []byte(emptyCues)) + len(emptyCues) - len("]")
		_, err = writer.Write(data[:end])
		if data = data[end:]; broadcasts[index].CompressedCues != nil {
			_, copyErr := io.Copy(writer, flate.NewReader(bytes.NewReader(broadcasts[index].CompressedCues))) //nolint:gosec // This process has compressed it.
			err = errors.Join(err, copyErr)
		}
	}
	if err == nil {
		_, err = writer.Write(append(data, '\n'))
	}
	return err
}
