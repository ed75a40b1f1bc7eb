package router

import (
	"hash/crc32"
	"maps"
	"slices"

	"vaselka/internal/cluster/status"
)

// shardCount divides the tables of channels, so that a change copies or locks only a small part of one.
const shardCount = 256

func findShardIndex(channel string) int { return int(crc32.ChecksumIEEE([]byte(channel)) % shardCount) }

// subscriberIndex maps each channel to the sorted names of the edges that report it. Its maps and slices are immutable.
type subscriberIndex [shardCount]map[string][]string

func (x *subscriberIndex) listEdgeNames(channel string) []string {
	return x[findShardIndex(channel)][channel]
}

// subscriberEditor changes a copy of a subscriberIndex, and shares the unchanged shards with the original.
type subscriberEditor struct {
	index    *subscriberIndex
	isCopied [shardCount]bool
}

// applyChanges records the channels that an edge has gained and lost between two reports.
func (e *subscriberEditor) applyChanges(edgeName string, previous, current []status.ChannelLoad) {
	for len(previous)+len(current) > 0 {
		switch {
		case len(previous) > 0 && len(current) > 0 && previous[0].Name == current[0].Name:
			previous, current = previous[1:], current[1:]
		case len(current) == 0 || len(previous) > 0 && previous[0].Name < current[0].Name:
			e.toggleSubscriber(previous[0].Name, edgeName)
			previous = previous[1:]
		default:
			e.toggleSubscriber(current[0].Name, edgeName)
			current = current[1:]
		}
	}
}

func (e *subscriberEditor) toggleSubscriber(channel, edgeName string) {
	shardIndex := findShardIndex(channel)
	if !e.isCopied[shardIndex] {
		shard := make(map[string][]string, len(e.index[shardIndex])+1)
		maps.Copy(shard, e.index[shardIndex])
		e.index[shardIndex], e.isCopied[shardIndex] = shard, true
	}
	shard := e.index[shardIndex]
	names := shard[channel]
	switch index, isListed := slices.BinarySearch(names, edgeName); {
	case !isListed:
		shard[channel] = slices.Concat(names[:index], []string{edgeName}, names[index:])
	case len(names) > 1:
		shard[channel] = slices.Concat(names[:index], names[index+1:])
	default:
		delete(shard, channel)
	}
}
