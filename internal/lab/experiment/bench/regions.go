package bench

import (
	"fmt"
	"io"
	"net"
	"net/url"
	"slices"

	"vaselka/internal/lab/experiment/scenario"
	"vaselka/internal/lab/load/encoder"
	"vaselka/internal/lab/load/loadgen"
	"vaselka/internal/node/launcher"
)

// describeRegions returns loadgen.Config.Regions. Of an existing cluster, only the first router's machine is known to be near.
func (r *run) describeRegions() map[int]*loadgen.Region {
	regions := map[int]*loadgen.Region{}
	if number := r.options.Shard.Region; number > 0 {
		near, _ := url.Parse(r.endpoints.PlaybackURLs[0]) // Options.validate has parsed it.
		regions[number] = &loadgen.Region{HasServer: func(authority string) bool {
			host, _, _ := net.SplitHostPort(authority) // Another text is no match.
			return host == near.Hostname()
		}}
	}
	if r.cluster == nil {
		return regions
	}
	for index := range r.scenario.Cluster.RegionCount {
		var farServers []string
		for _, node := range r.cluster.Nodes {
			if node.Region != launcher.FormatRegion(index) {
				farServers = append(farServers, node.Address("http"), node.Address("https"))
			}
		}
		regions[index+1] = &loadgen.Region{
			SourcePrefix: scenario.GetViewerPrefix(index + 1), HasServer: func(authority string) bool { return !slices.Contains(farServers, authority) },
		}
	}
	return regions
}

// computeCrossingKbps returns the nominal bitrate between regions if each rung of each channel crosses to each other region once.
func computeCrossingKbps(description *scenario.Scenario) (kbps int) {
	for index, rung := range encoder.GetLadder() {
		if ladder := description.Channels.LadderKbps; index < len(ladder) {
			kbps += ladder[index]
		} else {
			kbps += rung.Bitrate / 1000
		}
	}
	return kbps * description.Channels.Count * max(description.Cluster.RegionCount-1, 0)
}

// addCrossings must follow addUsage.
func (r *Report) addCrossings(singleCrossingKbps int) {
	if singleCrossingKbps == 0 {
		return
	}
	for _, role := range r.Roles {
		r.CrossRegionKbps += role.CrossRegionBytes * 8 / 1000 / r.elapsedSeconds
	}
	r.CrossingsPerRegion = r.CrossRegionKbps / float64(singleCrossingKbps)
}

func (r *Report) writeCrossings(output io.Writer) {
	if r.CrossRegionKbps > 0 {
		fmt.Fprintf(output, "between regions: %.0f kbit/s, or %.2f times each channel's whole ladder to each other region\n", r.CrossRegionKbps, r.CrossingsPerRegion)
	}
}
