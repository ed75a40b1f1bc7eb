package archiver

import (
	"encoding/binary"
	"flag"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/archive"
	"vaselka/internal/archive/archivetest"
	"vaselka/internal/cluster/metadata"
	"vaselka/internal/media"
	"vaselka/internal/media/codec"
	"vaselka/internal/media/mediatest"
)

var newFixturePath = flag.String("write-fixture", "", "write the spool file of a new format version to this `path`")

// storedChunkPath was written by the first release that had a spool, and must never change.
const storedChunkPath = "testdata/version-1.spool"

func buildStoredChunk() *chunk {
	log := mediatest.NewLog(testID.BroadcastID, 100)
	log.AppendParts(10)
	for index, record := range log.Records[5:] {
		log.Records[5+index] = selectRecord(record, 2, false)
	}
	built := &chunk{broadcastID: testID.BroadcastID, Batch: archive.Batch{Segments: archivetest.SplitIntoSegments(log.Records), Channel: archive.Channel{
		ID: testID.ChannelID, Name: channelName,
		Settings: metadata.RecordingSettings{IsHistoryOnly: true, RecordedRungs: []string{"480p"}, RetentionSeconds: 1, ThinningSeconds: 2, ThinnedRung: "240p"},
	}}}
	built.Segments[1].Usage = archive.Usage{Duration: time.Second, ViewerSeconds: 2, PeakViewerCount: 3}
	return built
}

func TestStoredSpoolFileOpensAndDamagedOnesAreRemoved(t *testing.T) {
	if content, _ := buildStoredChunk().encode(); *newFixturePath != "" {
		require.NoError(t, os.WriteFile(*newFixturePath, slices.Concat(content...), 0o644))
	}
	data, err := os.ReadFile(storedChunkPath)
	require.NoError(t, err)
	files := archivetest.NewMemoryStore()
	for name, content := range map[string][]byte{"a": data, "b": data[:len(data)-1], "c": data[:100], "d": nil, "~e": data} {
		require.NoError(t, files.Put(t.Context(), spoolPrefix+name, content))
	}
	corruptCount := 0
	loaded := &spool{files: files, onCorruption: func(error) { corruptCount++ }}
	entries := loaded.loadEntries(t.Context())
	fileCount, _ := files.MeasureObjects("")
	require.Equal(t, []int{2, 2, 2}, []int{len(entries), corruptCount, fileCount})

	read, err := loaded.readChunk(t.Context(), entries[0], make([]byte, entries[0].size))
	require.NoError(t, err)
	require.Equal(t, buildStoredChunk(), read)
	_, err = loaded.readChunk(t.Context(), entries[1], make([]byte, entries[1].size))
	require.ErrorIs(t, err, codec.ErrMalformed)
}

func FuzzChunk(f *testing.F) {
	content, _ := buildStoredChunk().encode()
	f.Add(content[1], slices.Concat(content[2:]...))
	f.Fuzz(func(t *testing.T, message, payloads []byte) {
		data := []byte(chunkMagic)
		for _, value := range []uint32{uint32(len(message)), uint32(len(payloads)), media.Checksum(message)} {
			data = binary.LittleEndian.AppendUint32(data, value)
		}
		if decoded, err := decodeChunk(slices.Concat(data, message, payloads)); err == nil {
			recording, err := archive.New(archivetest.NewMemoryStore()).ReadOrCreateRecording(t.Context(), decoded.getID())
			require.NoError(t, err)
			_, _, err = recording.Append(t.Context(), decoded.Batch)
			require.NoError(t, err)
		}
	})
}
