package media_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"vaselka/internal/media"
)

func TestPartialCopiesMergeIntoTheSameParts(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		parts := rapid.SliceOfN(rapid.SliceOfN(rapid.Byte(), 0, 4), 1, media.MaxRungCount).Draw(t, "parts")
		whole := &media.Record{Header: media.Header{Ladder: make(media.Ladder, len(parts))}}
		for _, part := range parts {
			whole.Payload = append(whole.Payload, part...)
			whole.Parts = append(whole.Parts, media.RungPart{Size: len(part), Checksum: media.Checksum(part)})
		}
		merged, receivedRungs := &media.Record{Header: whole.Header}, media.RungSet(0)
		for _, rungs := range rapid.SliceOfN(rapid.Byte(), 1, 4).Draw(t, "rungs") {
			selected, omittedRungs := whole.SelectPayload(media.RungSet(rungs))
			data := bytes.Join(selected, nil)
			received := &media.Record{Header: whole.Header}
			require.NoError(t, received.AttachPayload(bytes.Clone(data), omittedRungs))
			merged, receivedRungs = merged.MergePayload(received), receivedRungs|media.RungSet(rungs)
			for index, part := range parts {
				isMissing := len(part) > 0 && !receivedRungs.Contains(index)
				require.Equal(t, isMissing, merged.MissingRungs().Contains(index))
				if !isMissing && len(part) > 0 {
					require.Equal(t, part, merged.PartPayload(index))
				}
			}
			if received.Payload != nil {
				data[len(data)-1]++
				require.ErrorContains(t, (&media.Record{Header: whole.Header}).AttachPayload(data, omittedRungs), "checksum")
			}
		}
	})
}
