// Package scenario reads the YAML description of a benchmark, and expands it into a deterministic viewer schedule.
package scenario

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"vaselka/internal/delivery/edge"
	"vaselka/internal/lab/network/shaper"
)

// Protocol is the HTTP version and security that viewers use.
type Protocol string

// The protocols. HTTP/2 without TLS uses prior knowledge.
const (
	ProtocolHTTP1    Protocol = "http1"
	ProtocolHTTP1TLS Protocol = "http1-tls"
	ProtocolHTTP2    Protocol = "http2"
	ProtocolHTTP2TLS Protocol = "http2-tls"
)

// Protocols lists every Protocol.
var Protocols = []Protocol{ProtocolHTTP1, ProtocolHTTP1TLS, ProtocolHTTP2, ProtocolHTTP2TLS}

// UsesTLS reports whether connections are encrypted.
func (p Protocol) UsesTLS() bool { return p == ProtocolHTTP1TLS || p == ProtocolHTTP2TLS }

// UsesHTTP2 reports whether requests are multiplexed on one connection.
func (p Protocol) UsesHTTP2() bool { return p == ProtocolHTTP2 || p == ProtocolHTTP2TLS }

// ShaperMode selects how a viewer's network trace is applied.
type ShaperMode string

// The shaper modes.
const (
	// ShaperStream delays requests and responses with a model of TCP on the trace.
	ShaperStream ShaperMode = "stream"
	// ShaperPacket sends the kernel's TCP packets through a TUN device that replays the trace.
	ShaperPacket ShaperMode = "packet"
	// ShaperNone applies no trace.
	ShaperNone ShaperMode = "none"
)

// Scenario describes one benchmark. All times are offsets from the common start.
type Scenario struct {
	// Name labels the report. The default is the file name without its extension.
	Name     string        `yaml:"name"`
	Seed     uint64        `yaml:"seed"`
	Duration time.Duration `yaml:"duration"`
	Protocol Protocol      `yaml:"protocol"`
	Shaper   ShaperMode    `yaml:"shaper"`
	TCP      TCP           `yaml:"tcp"`
	Jitter   Jitter        `yaml:"jitter"`
	Channels Channels      `yaml:"channels"`
	Traces   Traces        `yaml:"traces"`
	// Audiences are the groups of viewers. A flash crowd is an audience with one channel and a late start.
	Audiences []Audience   `yaml:"audiences"`
	Links     []SharedLink `yaml:"links"`
	// VerifiedShare is the share of the repeated copies of a part whose every byte is checked. Below 1, cleartext HTTP/2
	// viewers accept frames of 1 MiB, check only the size and the first bytes of the other copies, and leave the rest
	// to the kernel to drop. That saves about 13% of the load generator's CPU time, but can miss a rare corruption
	// and gives the edge fewer frames to write than a browser does. Lower it only when the load generator limits a run
	// (journal/load-generator.md). Probes and recorded viewers always check every byte.
	VerifiedShare float64 `yaml:"verified_share"`
	// ProbeCount is the number of unshaped clients in each shard that measure delivery delay.
	ProbeCount int     `yaml:"probes"`
	History    History `yaml:"history"`
	Cluster    Cluster `yaml:"cluster"`
	CDNs       []CDN   `yaml:"cdns"`
	// Faults are injected in order, each once the cluster has recovered from the previous one.
	Faults []Fault `yaml:"faults"`
}

// Channels describes the synthetic channels, which are numbered from 1 in descending order of popularity.
type Channels struct {
	Count  int    `yaml:"count"`
	Prefix string `yaml:"prefix"`
	// ZipfExponent makes the audience of channel k proportional to k to the power of -ZipfExponent.
	ZipfExponent float64 `yaml:"zipf_exponent"`
	// PopularPerShard is the number of popular channels among which a shard divides most of its viewers, 1 by default.
	// More make its load smoother, and cost its edges more subscriptions.
	PopularPerShard int `yaml:"popular_per_shard"`
	// IsSynchronized makes all channels of an encoder process end their parts in the same instant.
	IsSynchronized bool `yaml:"synchronized"`
	// SourceDelay is the range of the channels' true times from capture to ingest.
	SourceDelay DurationRange `yaml:"source_delay"`
	SourceClock SourceClock   `yaml:"source_clock"`
	// LadderKbps replaces the video bitrates of the reference ladder. AudioKbps adds to each, in a simulation only.
	LadderKbps []int `yaml:"ladder_kbps"`
	AudioKbps  int   `yaml:"audio_kbps"`
	// RTMPCount is the number of channels, the last ones, that ffmpeg publishes over RTMP. The SRTCount channels before
	// them use SRT. Such a host sends one rung.
	RTMPCount int `yaml:"rtmp"`
	SRTCount  int `yaml:"srt"`
	// WHIPCount is the number of channels before those that Chromium publishes on the host page. It needs Camera.
	WHIPCount int `yaml:"whip"`
	// Camera, unless it is nil, gives the RTMP, SRT and WHIP hosts real encoders, whose streams are transcoded. If there are
	// native hosts too, only those have an audience.
	Camera *Camera `yaml:"camera"`
	// HasAudio adds a tone to every channel. Channels that browsers watch always have it.
	HasAudio bool `yaml:"audio"`
	// Uplink, unless it is nil, puts each host behind a trace.
	Uplink *Uplink `yaml:"uplink"`
}

// FormatName returns the name of the channel with the given number.
func (c Channels) FormatName(number int) string { return c.Prefix + "-" + strconv.Itoa(number) }

// ParseName is the inverse of FormatName. It returns 0 for any other name.
func (c Channels) ParseName(name string) (number int) {
	number, _ = strconv.Atoi(strings.TrimPrefix(name, c.Prefix+"-"))
	return number
}

// Traces selects the network traces that shaped viewers replay.
type Traces struct {
	// Directory has one subdirectory per trace set, and is relative to the scenario file. Without it, synthetic
	// traces are generated.
	Directory string `yaml:"directory"`
	// Mix weights the sets by name. Without it, the reference sets have their reference weights, and other sets
	// equal ones.
	Mix map[string]float64 `yaml:"mix"`
	// Half selects the "tuning" or the "held-out" half of each set.
	Half string `yaml:"half"`
	// IsWhole makes the viewer of slot i replay trace i from its start, and leave at its end at the latest.
	IsWhole bool `yaml:"whole"`
	// Steady replaces traces by constant links.
	Steady *SteadyLinks `yaml:"steady"`
}

// SteadyLinks gives each viewer a lossless link with a constant rate and RTT from these ranges.
type SteadyLinks struct {
	MinMbps float64       `yaml:"min_mbps"`
	MaxMbps float64       `yaml:"max_mbps"`
	MinRTT  time.Duration `yaml:"min_rtt"`
	MaxRTT  time.Duration `yaml:"max_rtt"`
}

// Audience is a group of viewers with the same behaviour.
type Audience struct {
	Name string `yaml:"name"`
	// ViewerCount is the number of concurrent viewers once the ramp has ended.
	ViewerCount int `yaml:"viewers"`
	// Viewers join uniformly within Ramp after Start, and leave at End, whose default is the scenario's duration.
	Start time.Duration `yaml:"start"`
	Ramp  time.Duration `yaml:"ramp"`
	End   time.Duration `yaml:"end"`
	// Channel is the number of the only channel that the audience watches, or 0 to choose by popularity.
	Channel int `yaml:"channel"`
	// Region is the number of the region in which the viewers are, or 0 for all in turn.
	Region int `yaml:"region"`
	// MeanStay is the mean of the exponentially distributed time after which a viewer leaves and a new viewer
	// joins. With 0, viewers stay until End.
	MeanStay time.Duration `yaml:"mean_stay"`
	// MeanSwipeInterval is the mean of the exponentially distributed time after which a viewer draws a channel
	// again, on the same network trace. With 0, viewers do not swipe.
	MeanSwipeInterval time.Duration `yaml:"mean_swipe_interval"`
	// Rewinds makes the viewers play the recording from a random date once they leave live at End.
	Rewinds bool `yaml:"rewind"`
	// ABR weights the bitrate selection algorithms by name. Without it, every viewer runs the default player.
	ABR map[string]float64 `yaml:"abr"`
	// MaxBitrateKbps, unless it is 0, excludes the rungs above it, as a small screen or a data saver does.
	MaxBitrateKbps int `yaml:"max_bitrate_kbps"`
	// Link names the entry of Scenario.Links that the audience shares.
	Link string `yaml:"link"`
	// Client is ClientBrowser, or empty for the Go player.
	Client string `yaml:"client"`
	// Page is an HTML file, relative to the scenario file, that browsers open in place of the watch page. It receives
	// the multivariant playlist's URL as ?src=.
	Page string `yaml:"page"`
	// IsCached makes each browser load the watch page once before the start.
	IsCached bool `yaml:"cached"`
}

// SharedLink is a bottleneck with a finite queue, in series with each viewer's own trace.
type SharedLink = shaper.SharedLinkConfig

// TCP describes the edges' sockets to the stream-level shaper. The packet-level shaper applies CongestionControl to
// the kernel's sockets.
type TCP struct {
	CongestionControl shaper.CongestionControl `yaml:"congestion_control"`
	// UnsentLimit is the edges' --unsent-limit, or 0 for no limit.
	UnsentLimit int `yaml:"unsent_limit"`
}

// Jitter adds the delays of busy machines to a simulation. Real processes have their own, so a benchmark ignores it.
type Jitter struct {
	// Edge is the mean of the exponentially distributed delay with which a part and its playlist leave the edge.
	Edge time.Duration `yaml:"edge"`
	// Client is the maximum of a further, uniformly distributed delay that the edge's send time does not include.
	Client time.Duration `yaml:"client"`
}

// History selects the viewers whose requests and responses are recorded for the checker.
type History struct {
	// ViewerCount is the number of concurrent recorded viewers over all shards.
	ViewerCount int `yaml:"viewers"`
	// HasProbes records every probe too.
	HasProbes bool `yaml:"probes"`
}

// Cluster is the number of nodes per role in the local cluster. It is unused with an existing cluster.
type Cluster struct {
	// RegionCount, unless it is 0, gives each of that many regions the nodes below. They share the control nodes. Hosts take the
	// regions in turn. Viewers use the routers of their own region while those answer.
	RegionCount  int `yaml:"regions"`
	ControlCount int `yaml:"controls"`
	OriginCount  int `yaml:"origins"`
	RelayCount   int `yaml:"relays"`
	EdgeCount    int `yaml:"edges"`
	RouterCount  int `yaml:"routers"`
	// IngestCount is the number of ingest nodes. If there are none, RTMP hosts connect to origins.
	IngestCount int `yaml:"ingests"`
	// ArchiverCount is the number of archivers, which record to a directory, or to an S3 server in memory if that is to fail.
	ArchiverCount int `yaml:"archivers"`
	// EdgeArguments are further flags of each edge, such as --workers=1.
	EdgeArguments []string `yaml:"edge_arguments"`
	// OriginArguments are further flags of each origin, such as --store-capacity=1200.
	OriginArguments []string `yaml:"origin_arguments"`
	// Links lie between groups of nodes. The first that joins two nodes applies to them.
	Links []NodeLink `yaml:"links"`
}

var defaultChannels = Channels{
	Count: 1, Prefix: "bench", ZipfExponent: 0.78,
	SourceDelay: DurationRange{Min: ReferenceSourceDelay, Max: ReferenceSourceDelay}, SourceClock: SourceClockTrusted,
}

// NewDefault returns the values of the keys that a file omits.
func NewDefault() *Scenario {
	return &Scenario{
		Seed:          1,
		Protocol:      ProtocolHTTP2,
		Shaper:        ShaperStream,
		TCP:           TCP{CongestionControl: shaper.CongestionControlBBR, UnsentLimit: edge.DefaultUnsentLimit},
		Channels:      defaultChannels,
		ProbeCount:    20,
		VerifiedShare: 1,
		History:       History{ViewerCount: 100, HasProbes: true},
		Cluster:       Cluster{ControlCount: 3, OriginCount: 4, RelayCount: 2, EdgeCount: 2, RouterCount: 1},
	}
}

// Load reads and validates a scenario file.
func Load(path string) (*Scenario, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read scenario: %w", err)
	}
	scenario, err := Parse(text)
	if err != nil {
		return nil, fmt.Errorf("scenario %s: %w", path, err)
	}
	if scenario.Name == "" {
		fileName := filepath.Base(path)
		scenario.Name = fileName[:len(fileName)-len(filepath.Ext(fileName))]
	}
	if directory := scenario.Traces.Directory; directory != "" && !filepath.IsAbs(directory) {
		scenario.Traces.Directory = filepath.Join(filepath.Dir(path), directory)
	}
	return scenario, scenario.resolvePages(filepath.Dir(path))
}

// Parse decodes and validates a scenario. An error names the line, the field and the value.
func Parse(text []byte) (*Scenario, error) {
	scenario := NewDefault()
	lines, err := decodeDocument(text, scenario)
	if err != nil {
		return nil, err
	}
	for index := range scenario.Audiences {
		audience := &scenario.Audiences[index]
		if audience.Name == "" {
			audience.Name = "audience-" + strconv.Itoa(index+1)
		}
		if audience.End == 0 {
			audience.End = scenario.Duration
		}
	}
	if err := scenario.validate(lines); err != nil {
		return nil, err
	}
	return scenario, nil
}

// CountViewers returns the sum of the audiences' sizes.
func (s *Scenario) CountViewers() int {
	viewerCount := 0
	for _, audience := range s.Audiences {
		viewerCount += audience.ViewerCount
	}
	return viewerCount
}

// FindLink returns the index in Links of the link with the given name, or -1.
func (s *Scenario) FindLink(name string) int {
	for index := range s.Links {
		if s.Links[index].Name == name {
			return index
		}
	}
	return -1
}
