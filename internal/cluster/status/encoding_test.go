package status

import (
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDeferredChannelsEqualThoseOfTheWholeReport(t *testing.T) {
	random := rand.New(rand.NewPCG(5, 6))
	generateNames := func(maxCount int) (names []string) {
		parts := []string{"a", "b", "-", "0", `"`, "\n", ",", "<", "é", channelsStart + "\n"}
		for range random.IntN(maxCount + 1) {
			names = append(names, "")
			for range random.IntN(4) {
				names[len(names)-1] += parts[random.IntN(len(parts))]
			}
		}
		return names
	}
	for range 500 {
		expected := Report{CPUCores: 1, DiskFault: channelsStart + "\n"}
		for _, name := range generateNames(60) {
			expected.UpdateChannel(name, func(channel *Channel) { channel.Parent, channel.Writer = name, &Writer{GapCount: random.IntN(9)} })
		}
		data, err := encodeReport(expected)
		require.NoError(t, err)
		require.Equal(t, &expected, decodeReport(data, false))
		singleLine, err := json.Marshal(expected)
		require.NoError(t, err)
		for _, report := range []*Report{decodeReport(data, true), decodeReport(singleLine, true)} {
			require.Equal(t, expected.DiskFault, report.DiskFault)
			require.Equal(t, len(expected.Channels), report.CountChannels())
			require.Equal(t, maps.Collect(maps.All(expected.Channels)), maps.Collect(report.SelectChannels(nil)))
			names, selected := generateNames(20), map[string]Channel{}
			for _, name := range names {
				channel, isReported := report.FindChannel(name)
				require.Equal(t, expected.Channels[name], channel)
				if isReported {
					selected[name] = channel
				}
			}
			require.Equal(t, selected, maps.Collect(report.SelectChannels(NewChannelSelection(names...))))
		}
	}
}

func encodeLargeReport(t testing.TB, firstIndex, channelCount int) []byte {
	var report Report
	for index := range channelCount {
		report.UpdateChannel(fmt.Sprint("channel-", firstIndex+index), func(channel *Channel) { channel.Writer = new(Writer) })
	}
	data, err := encodeReport(report)
	require.NoError(t, err)
	return data
}

func TestFindingAChannelDecodesNoOther(t *testing.T) {
	data := encodeLargeReport(t, 0, 1000)
	require.Less(t, testing.AllocsPerRun(3, func() {
		_, isReported := decodeReport(data, true).FindChannel("channel-500")
		require.True(t, isReported)
	}), 100.0)
}

func FuzzDecodeReport(f *testing.F) {
	f.Add(encodeLargeReport(f, 0, 3), "channel-1")
	f.Add([]byte("{\"cpu_cores\":1"+channelsStart+"\n\n\n"), "")
	f.Fuzz(func(t *testing.T, data []byte, name string) {
		if report := decodeReport(data, true); report != nil {
			report.FindChannel(name)
			require.LessOrEqual(t, len(maps.Collect(report.SelectChannels(nil))), report.CountChannels())
		}
	})
}

// BenchmarkFindChannel looks for one channel in the reports of 1,750 nodes.
func BenchmarkFindChannel(b *testing.B) {
	var reports []*Report
	for index := range 1750 {
		reports = append(reports, decodeReport(encodeLargeReport(b, index/7*80, 80), true))
	}
	for b.Loop() {
		selection := NewChannelSelection(fmt.Sprint("channel-", rand.N(20_000)))
		for _, report := range reports {
			for range report.SelectChannels(selection) {
				continue
			}
		}
	}
}
