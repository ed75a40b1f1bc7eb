package httpserver

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"pgregory.net/rapid"

	"vaselka/internal/transport/http2frame"
)

var frequentHeads = []*Head{
	NewFrequentHead([]Field{{"Content-Type", "video/mp4"}, {"Access-Control-Allow-Origin", "*"}}),
	NewFrequentHead([]Field{{"Access-Control-Allow-Origin", "*"}, {"Large", strings.Repeat("a", 91)}}, Field{"CMSD-Dynamic", "mb=1"}),
	NewFrequentHead([]Field{{"Accept-Encoding", "gzip, deflate"}, {"Too-Large", strings.Repeat("a", 4000)}}),
}

func TestEveryHeadDecodesToItsFields(t *testing.T) {
	heads := append([]*Head{NewHead(http.StatusOK, testFields)}, frequentHeads...)
	rapid.Check(t, func(t *rapid.T) {
		var table headerTable
		var date dateField
		decoder, now := hpack.NewDecoder(http2frame.InitialHeaderTableSize, nil), time.Unix(1e9, 0)
		for range 30 {
			head, hasTiming := rapid.SampledFrom(heads).Draw(t, "head"), rapid.Bool().Draw(t, "hasTiming")
			step := time.Duration(rapid.IntRange(0, 1).Draw(t, "step")) * time.Second
			if rapid.IntRange(0, 100).Draw(t, "setting") == 100 {
				table.isDisabled = true
			}
			for range rapid.SampledFrom([]int{1, 2, 31, 32, 70}).Draw(t, "count") {
				now = now.Add(step)
				date.update(now)
				expected := []hpack.HeaderField{{Name: ":status", Value: "200"}, {Name: "date", Value: now.UTC().Format(http.TimeFormat)}}
				for _, field := range head.fields {
					expected = append(expected, hpack.HeaderField{Name: strings.ToLower(field.Name), Value: field.Value})
				}
				var timing *timingField
				if hasTiming {
					timing = new(timingField).update()
					expected = append(expected, hpack.HeaderField{Name: "server-timing", Value: formatTimingValue(timing.milliseconds)})
				}
				actual, err := decoder.DecodeFull(table.appendHead(nil, head, &date, timing))
				require.NoError(t, err)
				require.ElementsMatch(t, expected, actual)
			}
		}
	})
}

func TestRepeatedHeadIsIndexedUnlessTheClientHasNoTable(t *testing.T) {
	server := startServer(t, true, Options{})
	for tableSize, isIndexed := range map[uint32]bool{0: false, 4095: false, 1 << 16: true} {
		client := server.dialFrames(http2.Setting{ID: http2.SettingHeaderTableSize, Val: tableSize})
		client.ReadMetaHeaders = hpack.NewDecoder(tableSize, nil)
		var frame *http2.MetaHeadersFrame
		for id := uint32(1); id <= 3; id += 2 {
			client.writeRequest(id, "/hold")
			_, err := client.output.WriteTo(client.conn)
			require.NoError(t, err)
			held := <-server.held
			server.run(func() { held.Respond(frequentHeads[1].NewResponse(), PriorityHigh) })
			frame = readUntil[*http2.MetaHeadersFrame](client)
			require.Len(t, frame.Fields, 6)
		}
		require.Equal(t, isIndexed, frame.Length < 60, "%d bytes with a table of %d", frame.Length, tableSize)
	}
}
