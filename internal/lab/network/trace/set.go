package trace

import (
	"cmp"
	"fmt"
	"io/fs"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// Set is a named group of traces, sorted by name.
type Set struct {
	Name   string
	Traces []*Trace
}

// referenceWeights describes an audience that is half 4G, 40% 5G and 10% 3G.
var referenceWeights = map[string]float64{
	"nyu-mets-4g": 0.25, "ghent-4g": 0.20, "mahimahi-3g-4g": 0.05, "ucc-5g": 0.25, "lumos-5g": 0.15, "norway-3g": 0.10,
}

// IsReferenceMix reports whether weights are those of the reference mix.
func IsReferenceMix(weights map[string]float64) bool {
	return maps.EqualFunc(weights, referenceWeights, func(a, b float64) bool { return math.Abs(a-b) < 1e-6 })
}

// GetWeights returns each set's share of the audience. If all are sets of the reference mix, the shares are in its
// proportions; otherwise they are equal.
func GetWeights(sets []Set) map[string]float64 {
	isReference := !slices.ContainsFunc(sets, func(set Set) bool { return referenceWeights[set.Name] == 0 })
	weights := make(map[string]float64, len(sets))
	total := 0.0
	for _, set := range sets {
		weights[set.Name] = 1
		if isReference {
			weights[set.Name] = referenceWeights[set.Name]
		}
		total += weights[set.Name]
	}
	for name := range weights {
		weights[name] /= total
	}
	return weights
}

// LoadFile reads one CSV trace, and names its set after its directory.
func LoadFile(path string) (*Trace, error) {
	absolutePath, err := filepath.Abs(path)
	if err != nil {
		return nil, err
	}
	rows, err := ReadFile(path, ReadCSV)
	if err != nil {
		return nil, err
	}
	return New(filepath.Base(filepath.Dir(absolutePath)), GetName(path), rows), nil
}

// LoadSets reads every visible .csv file under path, which may also be one file. The files of one directory form a
// set. Sets are sorted by name.
func LoadSets(path string) ([]Set, error) {
	paths, err := listFiles(path)
	if err != nil {
		return nil, fmt.Errorf("read traces: %w", err)
	}
	if len(paths) == 0 {
		return nil, fmt.Errorf("trace directory %s has no .csv file", path)
	}
	var sets []Set
	for _, filePath := range paths {
		trace, err := LoadFile(filePath)
		if err != nil {
			return nil, err
		}
		index := slices.IndexFunc(sets, func(set Set) bool { return set.Name == trace.Set })
		if index < 0 {
			index, sets = len(sets), append(sets, Set{Name: trace.Set})
		}
		sets[index].Traces = append(sets[index].Traces, trace)
	}
	slices.SortFunc(sets, func(a, b Set) int { return cmp.Compare(a.Name, b.Name) })
	return sets, nil
}

func listFiles(root string) ([]string, error) {
	if info, err := os.Stat(root); err != nil || !info.IsDir() {
		return []string{root}, err
	}
	var paths []string
	err := fs.WalkDir(os.DirFS(root), ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		isHidden := path != "." && strings.HasPrefix(entry.Name(), ".")
		if isHidden && entry.IsDir() {
			return fs.SkipDir
		}
		if !isHidden && !entry.IsDir() && strings.EqualFold(filepath.Ext(path), ".csv") {
			paths = append(paths, filepath.Join(root, path))
		}
		return nil
	})
	return paths, err
}

// SelectHalf returns the "tuning" or the "held-out" half of each set, or all of it for "". The windows of one
// recording (<recording>_w<index>) stay together, so that the held-out half shares no route with the other.
func SelectHalf(sets []Set, half string) ([]Set, error) {
	if half == "" {
		return sets, nil
	}
	halfIndex := slices.Index([]string{"tuning", "held-out"}, half)
	if halfIndex < 0 {
		return nil, fmt.Errorf("half is %q, expected tuning or held-out", half)
	}
	var selected []Set
	for _, set := range sets {
		if traces := splitByRecording(set.Traces)[halfIndex]; len(traces) > 0 {
			selected = append(selected, Set{Name: set.Name, Traces: traces})
		}
	}
	if len(selected) == 0 {
		return nil, fmt.Errorf("the %s half is empty, because no set has two recordings", half)
	}
	return selected, nil
}

// splitByRecording assigns each recording in turn to the half that has fewer traces.
func splitByRecording(traces []*Trace) (halves [2][]*Trace) {
	halfIndexes := map[string]int{}
	for _, trace := range traces {
		recording := trace.Name
		if prefix, isWindow := strings.CutSuffix(strings.TrimRight(recording, "0123456789"), "_w"); isWindow {
			recording = prefix
		}
		if _, isAssigned := halfIndexes[recording]; !isAssigned {
			halfIndexes[recording] = 0
			if len(halves[1]) < len(halves[0]) {
				halfIndexes[recording] = 1
			}
		}
		halves[halfIndexes[recording]] = append(halves[halfIndexes[recording]], trace)
	}
	return halves
}
