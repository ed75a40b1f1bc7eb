package trace

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCursorConvertsBetweenTimeAndBytesAcrossOutagesAndRepetitions(t *testing.T) {
	replayed := New("", "", []Row{{Duration: time.Second, Bandwidth: 8000}, {Duration: 2 * time.Second}})
	cursor := replayed.NewCursor(10*time.Second, 500*time.Millisecond)
	startBytes := cursor.BytesUntil(10 * time.Second)
	endTime, row := cursor.SeekBytes(startBytes+750, time.Hour)
	require.InDelta(t, 12.75, endTime.Seconds(), 1e-6)
	require.Equal(t, 8000.0, row.Bandwidth)

	cursor = New("", "", []Row{{Duration: time.Second}}).NewCursor(0, 0)
	_, row = cursor.SeekBytes(1, time.Minute)
	require.Nil(t, row)
}

func TestCeiling(t *testing.T) {
	const rtt = 100 * time.Millisecond
	good := Row{Duration: 20 * time.Second, Bandwidth: 20e6, RTT: rtt}
	computeWith := func(middle Row) Ceiling {
		return New("", "", []Row{good, middle, good, good}).ComputeCeiling(ReferenceStream, 0, 54*time.Second)
	}
	require.Equal(t, 1.0, computeWith(Row{Duration: 2 * time.Second, RTT: rtt}).DealReach)
	// The parts captured from 19.6 s become available in the outage, and segment 28 is the first that can be on time.
	outage := computeWith(Row{Duration: 10 * time.Second, Bandwidth: 20e6, RTT: rtt, LossRate: 1})
	require.InDelta(t, 1-8.4/50, outage.DealReach, 1e-9)
	require.InDelta(t, 5e6*44/54, outage.CappedBitrate, 1)
}

func TestLoadSetsGroupsByDirectoryAndSkipsOtherFiles(t *testing.T) {
	root := t.TempDir()
	for _, path := range []string{"b/2.csv", "b/1.CSV", "a/1.csv", "a/notes.txt", "a/._1.csv", ".git/x.csv"} {
		require.NoError(t, os.MkdirAll(filepath.Join(root, filepath.Dir(path)), 0o755))
		require.NoError(t, os.WriteFile(filepath.Join(root, path), []byte(cleanCSV), 0o644))
	}
	sets, err := LoadSets(root)
	require.NoError(t, err)
	require.Equal(t, "a/1 b/1 b/2", listTraces(sets))
	require.Equal(t, map[string]float64{"a": 0.5, "b": 0.5}, GetWeights(sets))

	require.NoError(t, WriteFile(filepath.Join(root, "a"), "1", cleanRows))
	require.ErrorContains(t, WriteFile(filepath.Join(root, "a"), "1", cleanRows[:1]), "exists with other content")
	require.NoError(t, os.WriteFile(filepath.Join(root, "b/2.csv"), []byte(cleanCSV+"x,1,1,1"), 0o644))
	_, err = LoadSets(root)
	require.ErrorContains(t, err, filepath.Join("b", "2.csv")+`: line 4: duration_ms is "x"`)
	_, err = LoadSets(t.TempDir())
	require.ErrorContains(t, err, "has no .csv file")
}

func listTraces(sets []Set) string {
	var names []string
	for _, set := range sets {
		for _, listed := range set.Traces {
			names = append(names, listed.Set+"/"+listed.Name)
		}
	}
	return strings.Join(names, " ")
}

func TestReferenceSetsKeepTheirProportions(t *testing.T) {
	require.InDeltaMapValues(t, map[string]float64{"ghent-4g": 2.0 / 3, "norway-3g": 1.0 / 3},
		GetWeights([]Set{{Name: "ghent-4g"}, {Name: "norway-3g"}}), 1e-9)
}

func TestHalvesShareNoRecording(t *testing.T) {
	set := Set{Name: "s"}
	for _, name := range []string{"bus_w00", "bus_w01", "car1", "car2", "tram_w00"} {
		set.Traces = append(set.Traces, New("s", name, cleanRows))
	}
	for half, expected := range map[string]string{"tuning": "s/bus_w00 s/bus_w01 s/tram_w00", "held-out": "s/car1 s/car2"} {
		selected, err := SelectHalf([]Set{set}, half)
		require.NoError(t, err)
		require.Equal(t, expected, listTraces(selected))
	}
}

func TestSyntheticSetsAreLabelledAndDependOnlyOnTheSeed(t *testing.T) {
	sets := GenerateSets(7, 2, time.Minute)
	require.Equal(t, sets, GenerateSets(7, 2, time.Minute))
	require.NotEqual(t, sets, GenerateSets(8, 2, time.Minute))
	for _, set := range sets {
		require.True(t, strings.HasPrefix(set.Name, "synthetic-"))
		require.Equal(t, time.Minute, set.Traces[1].Duration())
	}
}
