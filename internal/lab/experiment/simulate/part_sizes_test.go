package simulate

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/lab/experiment/scenario"
	"vaselka/internal/lab/network/trace"
)

func replayWithSizes(t *testing.T, sizes *PartSizes, clock scenario.SourceClock, sets []trace.Set) *Outcome {
	description := scenario.NewDefault()
	description.Channels.LadderKbps, description.Channels.SourceClock = sizes.LadderKbps, clock
	simulation, err := NewReplay(description, sets)
	require.NoError(t, err)
	simulation.UsePartSizes(sizes)
	outcome, err := simulation.Run(t.Context(), Options{})
	require.NoError(t, err)
	return outcome
}

func TestCalmSceneGetsARungWhoseCapExceedsTheLink(t *testing.T) {
	// The highest rung declares 2,800 kbit/s, and has 800.
	sizes := &PartSizes{[]int{120, 700, 2800}, slices.Repeat([][]int{{3000, 5000, 20_000}}, segmentPartCount)}
	outcome := replayWithSizes(t, sizes, scenario.SourceClockTrusted, newSet(trace.Row{Duration: 3 * time.Minute, Bandwidth: 2.4e6, RTT: 50 * time.Millisecond}))
	require.Greater(t, outcome.MeanBitrateKbps, 2200.0)
	require.InDelta(t, 700, outcome.SentKbps, 100)
	require.Greater(t, outcome.DealReach, 0.999)
}

func TestTranscodedHostWithoutAClockKeepsItsBitrate(t *testing.T) {
	sizes, err := LoadPartSizes("../../../../scenarios/part-sizes/normal-effort.csv")
	require.NoError(t, err)
	sets := trace.GenerateSets(1, 20, 2*time.Minute)
	trusted, estimated := replayWithSizes(t, sizes, scenario.SourceClockTrusted, sets), replayWithSizes(t, sizes, scenario.SourceClockNone, sets)
	require.Greater(t, estimated.MeanBitrateKbps, 0.9*trusted.MeanBitrateKbps)
	require.Greater(t, estimated.DealReach, trusted.DealReach-0.01)
}

func TestPartSizesNameTheCauseOfAnError(t *testing.T) {
	segment := strings.Repeat("10, 20\r\n", segmentPartCount)
	sizes, err := parsePartSizes([]byte("\ufeff# title\r\n1,2\r\n\r\n" + segment))
	require.NoError(t, err)
	require.Equal(t, []int{10, 20}, sizes.rows[4])
	for text, expected := range map[string]string{
		"": "has 0 rows", "1,2\n3,4\n": "whole segments", "2,1\n" + segment: "ascending", "1,x\n" + segment: `row 1 has "x"`, "1\n" + segment: "wrong number of fields",
	} {
		_, err := parsePartSizes([]byte(text))
		require.ErrorContains(t, err, expected)
	}
}

func FuzzParsePartSizes(f *testing.F) {
	f.Add([]byte("1,2\n" + strings.Repeat("10,20\n", segmentPartCount)))
	f.Fuzz(func(t *testing.T, text []byte) {
		if sizes, err := parsePartSizes(text); err == nil {
			require.Len(t, sizes.rows[len(sizes.rows)-1], len(sizes.LadderKbps))
		}
	})
}
