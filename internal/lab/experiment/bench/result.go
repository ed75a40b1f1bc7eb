package bench

import (
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"math"
	"path/filepath"
	"time"

	"vaselka/internal/cluster/topology"
	"vaselka/internal/lab/experiment/report"
	"vaselka/internal/lab/experiment/scenario"
	"vaselka/internal/lab/experiment/usage"
	"vaselka/internal/lab/load/loadgen"
)

const (
	resultFileName      = "result.json.zst"
	resultFormatVersion = 2
)

// RunIdentity is equal in all processes of one run.
type RunIdentity struct {
	Scenario string `json:"scenario"`
	// ScenarioHash covers every setting but the path of the traces.
	ScenarioHash    string            `json:"scenario_hash"`
	Protocol        scenario.Protocol `json:"protocol"`
	StartTime       time.Time         `json:"start_time"`
	DurationSeconds float64           `json:"duration_seconds"`
	// SingleCrossingKbps is the result of computeCrossingKbps.
	SingleCrossingKbps int `json:"single_crossing_kbps,omitempty"`
}

// NodeUsage is the consumption of one node during the run.
type NodeUsage struct {
	Role topology.Role `json:"role"`
	// Servers holds the host:port of the node's HTTP listeners.
	Servers []string `json:"servers,omitempty"`
	Machine string   `json:"machine,omitempty"`
	usage.Measurement
}

// ShardResult is what one process has measured.
type ShardResult struct {
	Version int `json:"version"`
	RunIdentity
	Shard        scenario.Shard `json:"shard"`
	RunsEncoders bool           `json:"runs_encoders"`
	// Machine names the machine that the process ran on.
	Machine string `json:"machine,omitempty"`
	// ElapsedSeconds is less than DurationSeconds if the process was interrupted.
	ElapsedSeconds float64 `json:"elapsed_seconds"`
	// Failures describes the encoders or viewers that stopped, a fault that was not injected, and a lost history.
	Failures []string      `json:"failures,omitempty"`
	Caches   []CacheResult `json:"caches,omitempty"`
	// Load and Weights are nil in a process without viewers.
	Load    *loadgen.Result    `json:"load,omitempty"`
	Weights map[string]float64 `json:"weights,omitempty"`
	// SessionCount and TimerDelays, which decide validity, stay with the shard when Compact moves its Load.
	SessionCount int                  `json:"session_count,omitempty"`
	TimerDelays  report.Histogram     `json:"timer_delays,omitempty"`
	Generator    usage.Measurement    `json:"generator"`
	Nodes        map[string]NodeUsage `json:"nodes,omitempty"`
}

func (r *run) newShardResult() *ShardResult {
	hashed := *r.scenario
	hashed.Traces.Directory = ""
	text, _ := json.Marshal(&hashed) // Validation has excluded NaN, the only value that cannot be encoded.
	hash := sha256.Sum256(text)
	result := &ShardResult{
		Version: resultFormatVersion, Shard: r.options.Shard, RunsEncoders: r.options.RunsEncoders, Machine: r.options.MachineName,
		RunIdentity: RunIdentity{
			Scenario: r.scenario.Name, ScenarioHash: hex.EncodeToString(hash[:8]), Protocol: r.scenario.Protocol,
			StartTime: r.options.StartTime.UTC().Truncate(time.Millisecond), DurationSeconds: r.scenario.Duration.Seconds(),
			SingleCrossingKbps: computeCrossingKbps(r.scenario),
		},
	}
	if r.population != nil {
		result.Weights = r.population.Weights()
	}
	return result
}

func (s *ShardResult) summarizeLoad() {
	s.SessionCount, s.TimerDelays = s.Load.CountSessions(), s.Load.TimerDelays.Sum()
}

// shrinkSeconds keeps a hundredth of a viewer-second and whole kbit/s, and drops what is reported only for shared links.
func (s *ShardResult) shrinkSeconds() {
	if s.Load == nil {
		return
	}
	for _, group := range s.Load.Viewers.Groups {
		for index := range group.Seconds {
			second := &group.Seconds[index]
			for _, value := range []*float64{&second.ScheduledTime, &second.AnnouncementTime, &second.ReachedTime} {
				*value = math.Round(*value*100) / 100
			}
			second.BitrateSum, second.BitrateSquareSum = math.Round(second.BitrateSum), math.Round(second.BitrateSquareSum)
			if group.Link == "" {
				*second = report.Second{
					ScheduledTime: second.ScheduledTime, AnnouncementTime: second.AnnouncementTime, ReachedTime: second.ReachedTime,
					BitrateSum: second.BitrateSum,
				}
			}
		}
	}
}

// writeFile replaces an earlier result atomically.
func (s *ShardResult) writeFile(directory string) error {
	s.shrinkSeconds()
	data, err := json.Marshal(s)
	if err != nil {
		return err
	}
	return writeCompressedFile(filepath.Join(directory, resultFileName), data)
}

func readShardResult(path string) (*ShardResult, error) {
	var result ShardResult
	data, err := readCompressedFile(path)
	if err == nil {
		err = json.Unmarshal(data, &result)
	}
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	if result.Version != resultFormatVersion {
		return nil, fmt.Errorf("%s has format version %d, expected %d", path, result.Version, resultFormatVersion)
	}
	return &result, nil
}
