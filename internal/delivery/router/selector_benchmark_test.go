package router

import (
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"vaselka/internal/cluster/status"
	"vaselka/internal/cluster/topology"
)

// largeFleet has edges whose reports carry a Zipf distribution of viewers over channels.
type largeFleet struct {
	directory         nodesByRole
	reports           map[string]*status.Report
	channels          []string
	cumulativeWeights []float64
}

func newLargeFleet(edgeCount, channelCount, viewerCount, routerCount int, exponent float64) *largeFleet {
	f := &largeFleet{directory: nodesByRole{topology.RoleRouter: make([]topology.Node, routerCount)}, reports: map[string]*status.Report{}}
	for index := range edgeCount {
		node := topology.Node{Name: fmt.Sprintf("edge-%04d", index), Zone: fmt.Sprint("zone-", index%3)}
		f.directory[topology.RoleEdge] = append(f.directory[topology.RoleEdge], node)
		f.reports[node.Name] = &status.Report{ViewerCapacity: viewerCount * 3 / 2 / edgeCount}
	}
	totalWeight := 0.0
	for index := range channelCount {
		totalWeight += math.Pow(float64(index+1), -exponent)
		f.channels, f.cumulativeWeights = append(f.channels, fmt.Sprint("channel-", index)), append(f.cumulativeWeights, totalWeight)
	}
	for index, channel := range f.channels {
		audience := int(float64(viewerCount) * math.Pow(float64(index+1), -exponent) / totalWeight)
		setSize := min(edgeCount, max(1, min(3, audience/minViewersPerEdge), 2*audience*edgeCount/viewerCount))
		for _, node := range topology.RankNodes(channel, f.directory[topology.RoleEdge])[:setSize] {
			f.reports[node.Name].ViewerCount += audience / setSize
			f.reports[node.Name].UpdateChannel(channel, func(entry *status.Channel) {
				entry.ViewerCount, entry.Parent = audience/setSize, "origin-100"
			})
		}
	}
	return f
}

// BenchmarkSelection runs one of 50 routers for 10,000,000 viewers, of whom 1% start a session each second. An edge registers again
// in each refreshInterval. An operation is one second, so its duration is the router's share of a core, with the decoding of loads.
func BenchmarkSelection(b *testing.B) {
	const viewerCount, routerCount = 10e6, 50
	for _, size := range []struct {
		edgeCount, channelCount int
		exponent                float64
	}{{1000, 20000, 0.78}, {600, 5000, 1.1}, {2000, 50000, 0.5}} {
		b.Run(fmt.Sprintf("%+v", size), func(b *testing.B) {
			f, random := newLargeFleet(size.edgeCount, size.channelCount, viewerCount, routerCount, size.exponent), rand.New(rand.NewPCG(1, 2))
			messages, loads := map[string][]byte{}, map[string]*status.Load{}
			for name, report := range f.reports {
				messages[name] = report.ExtractLoad().Encode()
			}
			f.reports = nil
			routing := newSelector(&Config{Directory: f.directory, FindLoad: func(name string) *status.Load { return loads[name] }}, random)
			now, joinRate := time.Now(), int(viewerCount/100/routerCount)
			var durations []time.Duration
			for b.Loop() {
				for index := range joinRate {
					if now = now.Add(time.Second / time.Duration(joinRate)); index%(joinRate/2) == 0 {
						for name, message := range messages {
							loads[name] = status.DecodeLoad(message)
						}
					}
					if index%(joinRate/10) == 0 {
						f.directory[topology.RoleEdge] = slices.Clone(f.directory[topology.RoleEdge])
						f.directory[topology.RoleEdge][0].BootID++
						routing.refresh(now)
					}
					channelIndex, _ := slices.BinarySearch(f.cumulativeWeights, random.Float64()*f.cumulativeWeights[size.channelCount-1])
					startedAt := time.Now()
					routing.selectEdges(now, f.channels[channelIndex], "")
					durations = append(durations, time.Since(startedAt))
				}
			}
			slices.Sort(durations)
			for name, share := range map[string]float64{"p50-µs": 0.5, "p99-µs": 0.99, "max-µs": 1} {
				b.ReportMetric(durations[int(share*float64(len(durations)-1))].Seconds()*1e6, name)
			}
			var memory runtime.MemStats
			runtime.GC()
			runtime.ReadMemStats(&memory)
			b.ReportMetric(float64(memory.HeapAlloc>>20), "heap-MiB")
			runtime.KeepAlive(routing)
		})
	}
}
