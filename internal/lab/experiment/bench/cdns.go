package bench

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync"
	"time"

	"vaselka/internal/cluster/topology"
	"vaselka/internal/lab/check/history"
	"vaselka/internal/lab/experiment/scenario"
	"vaselka/internal/lab/network/cache"
	"vaselka/internal/node/launcher"
	"vaselka/internal/transport/wait"
)

// faultIDRange separates the IDs of each CDN's outages from those of the other faults.
const faultIDRange = 1 << 20

// CacheResult holds the counts of one tier, from the end of the last ramp.
type CacheResult struct {
	CDN  string     `json:"cdn"`
	Kind cache.Kind `json:"kind"`
	cache.Counts
}

// localCDN is one of the scenario's CDNs.
type localCDN struct {
	scenario.CDN
	config cache.Config
	chain  cache.Chain
}

// prepareCDNs chooses the addresses and secrets that the nodes need, and returns the function that gives a node its flags.
func (r *run) prepareCDNs() (configureNode func(*launcher.NodeConfig), _ error) {
	var secrets string
	arguments := map[topology.Role][]string{}
	for _, described := range r.scenario.CDNs {
		address, err := cache.FindFreeAddress()
		if err != nil {
			return nil, err
		}
		config := cache.Config{
			Address: address, PrefersHTTP2: r.scenario.Protocol.UsesHTTP2(), Secret: rand.Text() + rand.Text(),
			Directory: filepath.Join(r.directory, "cdn-"+described.Name),
		}
		r.cdns, secrets = append(r.cdns, &localCDN{CDN: described, config: config}), secrets+described.Name+"="+config.Secret+"\n"
		arguments[topology.RoleRouter] = append(arguments[topology.RoleRouter], "--cdn="+described.Name+"=http://"+address)
	}
	if secrets != "" {
		path := filepath.Join(r.directory, "cdn.secrets")
		if err := os.WriteFile(path, []byte(secrets), 0o600); err != nil {
			return nil, err
		}
		arguments[topology.RoleEdge] = []string{"--cdn-secret-file=" + path}
	}
	return func(node *launcher.NodeConfig) {
		node.ExtraArguments = append(node.ExtraArguments, arguments[node.Role]...)
	}, nil
}

func (r *run) startCDNs(ctx context.Context) (err error) {
	for _, local := range r.cdns {
		for _, edge := range r.cluster.ListNodes(topology.RoleEdge) {
			local.config.Upstreams = append(local.config.Upstreams, edge.Address("http"))
		}
		if local.chain, err = cache.StartChain(ctx, local.Tiers, local.config); err != nil {
			return fmt.Errorf("the CDN %q did not start: %w", local.Name, err)
		}
	}
	return nil
}

func (r *run) closeCDNs() {
	for _, local := range r.cdns {
		local.chain.Close()
	}
}

// runCDNs injects the outages, and returns the counts when ctx ends.
func (r *run) runCDNs(ctx context.Context) []CacheResult {
	var outages sync.WaitGroup
	defer outages.Wait()
	for index, local := range r.cdns {
		outages.Go(func() { r.addFailure(local.injectOutages(ctx, r.startTime, r.recorder, (index+1)*faultIDRange)) })
	}
	var rampEnd time.Duration
	for _, audience := range r.scenario.Audiences {
		rampEnd = max(rampEnd, audience.Start+audience.Ramp)
	}
	wait.SleepUntil(ctx, r.startTime.Add(rampEnd))
	initial := r.readCacheCounts()
	<-ctx.Done()
	results := r.readCacheCounts()
	for index := range results {
		results[index].RequestCount -= initial[index].RequestCount
		results[index].MissCount -= initial[index].MissCount
	}
	return results
}

func (r *run) readCacheCounts() (results []CacheResult) {
	for _, local := range r.cdns {
		for index, tier := range local.chain {
			counts, err := tier.ReadCounts()
			r.addFailure(err)
			results = append(results, CacheResult{local.Name, local.Tiers[index], counts})
		}
	}
	return results
}

func (c *localCDN) injectOutages(ctx context.Context, startTime time.Time, recorder *history.Recorder, firstFaultID int) (err error) {
	for index, outage := range c.Outages {
		setOutage := func(isActive bool) error {
			switch {
			case outage.Delay == 0:
				return c.chain[0].SetSilent(isActive)
			case isActive:
				return c.chain[0].SetDelay(outage.Delay)
			}
			return c.chain[0].SetDelay(0)
		}
		wait.SleepUntil(ctx, startTime.Add(outage.At))
		fault := history.Fault{ID: firstFaultID + index, Label: "outage of the CDN " + c.Name, UnreachableServers: []string{c.config.Address}}
		recorder.Record(history.Event{Fault: &fault})
		err = errors.Join(err, setOutage(true))
		wait.SleepUntil(ctx, startTime.Add(outage.At+outage.Duration))
		err = errors.Join(err, setOutage(false))
		recorder.Record(history.Event{Fault: &history.Fault{ID: fault.ID, IsEnd: true}})
	}
	return err
}

// countMostTiers returns the number of tiers of the longest CDN.
func countMostTiers(caches []CacheResult) (mostCount int) {
	counts := map[string]int{}
	for _, tier := range caches {
		counts[tier.CDN]++
		mostCount = max(mostCount, counts[tier.CDN])
	}
	return mostCount
}

func writeCaches(output io.Writer, caches []CacheResult) {
	for _, tier := range caches {
		fmt.Fprintf(output, "CDN %s, %s: %d requests after the ramp, %.2f%% hits\n",
			tier.CDN, tier.Kind, tier.RequestCount, 100-100*float64(tier.MissCount)/float64(max(tier.RequestCount, 1)))
	}
}
