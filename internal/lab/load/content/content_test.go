package content

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/klauspost/compress/gzip"
	"github.com/stretchr/testify/require"

	"vaselka/internal/lab/check/history"
	"vaselka/internal/lab/load/encoder"
	"vaselka/internal/media/fmp4"
)

var (
	testSession  = encoder.NewSession("shop", 1, time.UnixMicro(1_800_000_000_000_000))
	expectedRung = Expectation{Channel: encoder.HashChannel("shop"), Rung: "240p"}
)

func buildPart(firstFrame int) []byte {
	var fragment fmp4.Fragment
	for offset := range 6 {
		fragment.Video = append(fragment.Video, testSession.BuildFrame(0, firstFrame+offset))
	}
	pieces, _ := fragment.AppendSlices(nil)
	return slices.Concat(pieces...)
}

func verify(table *MediaTable, body []byte, expected Expectation) *history.Media {
	var verifier MediaVerifier
	name := []byte("1.0.m4s")
	for piece := range slices.Chunk(body, 1000) {
		verifier.Write(table, name, piece)
	}
	return verifier.Finish(table, name, expected)
}

func TestVerifierChecksFirstAndLaterBodies(t *testing.T) {
	part := buildPart(0)
	corrupt := slices.Clone(part)
	corrupt[len(corrupt)-10] ^= 1
	table := new(MediaTable)
	require.Contains(t, verify(table, corrupt, expectedRung).Error, "differs")
	require.Contains(t, verify(table, nil, expectedRung).Error, "empty")
	require.Contains(t, verify(table, part, Expectation{Channel: expectedRung.Channel, Rung: "360p"}).Error, "rung 240p, expected")
	require.Contains(t, verify(table, part, Expectation{Rung: "240p"}).Error, "expected channel")

	first := verify(table, part, expectedRung)
	require.Empty(t, first.Error)
	require.WithinDuration(t, testSession.CaptureTime(5).Add(encoder.IngestDelay), GetIngestTime(first), time.Microsecond)
	require.Same(t, first, verify(table, part, expectedRung))
	require.Contains(t, verify(table, corrupt, expectedRung).Error, "an earlier one")
	require.Contains(t, verify(table, buildPart(6), expectedRung).Error, "an earlier one")
}

func TestVerifierChecksSizeAndHeadOfADiscardedBody(t *testing.T) {
	part, name, table := buildPart(0), []byte("1.0.m4s"), new(MediaTable)
	start := func(body []byte) *MediaVerifier {
		verifier := new(MediaVerifier)
		verifier.Write(table, name, body[:100])
		require.False(t, verifier.CanDiscard())
		verifier.Write(table, name, body[100:1000])
		return verifier
	}
	require.False(t, start(part).CanDiscard(), "the name is unknown")
	first := verify(table, part, expectedRung)
	require.False(t, start(buildPart(30)).CanDiscard(), "the body is another part")

	complete, truncated := start(part), start(part)
	require.True(t, complete.CanDiscard())
	complete.Discard(len(part) - 1000)
	require.Same(t, first, complete.Finish(table, name, expectedRung))
	truncated.Discard(len(part) - 1001)
	require.Contains(t, truncated.Finish(table, name, expectedRung).Error, "an earlier one")
}

func TestFindOrParseDecompressesOnce(t *testing.T) {
	var body bytes.Buffer
	compressor := gzip.NewWriter(&body)
	_, err := compressor.Write([]byte("#EXTM3U"))
	require.NoError(t, err)
	require.NoError(t, compressor.Close())

	table, parseCount := new(Table[Document[int]]), 0
	parse := func([]byte) (int, error) { parseCount++; return parseCount, nil }
	for range 2 {
		require.Equal(t, &Document[int]{Text: "#EXTM3U", Value: 1}, FindOrParse(table, body.Bytes(), body.Bytes(), parse))
	}
	truncated := body.Bytes()[:body.Len()-3]
	require.ErrorContains(t, FindOrParse(table, truncated, truncated, parse).Err, "decompress")
}
