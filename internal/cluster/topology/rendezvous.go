package topology

import (
	"cmp"
	"slices"
)

// RankNodes returns a copy of nodes in the rendezvous order of key. Every caller computes the same order, and
// adding or removing a node leaves the relative order of the others unchanged.
func RankNodes(key string, nodes []Node) []Node {
	return rankItems(key, nodes, func(node *Node) string { return node.Name })
}

// IsRankedFirst reports whether fewer than count of nodes precede the named node in the rendezvous order of key.
func IsRankedFirst(key, name string, nodes []Node, count int) bool {
	keyHash := hashText(key)
	score := computeScore(keyHash, name)
	for index := 0; index < len(nodes) && count > 0; index++ {
		if computeScore(keyHash, nodes[index].Name) > score {
			count--
		}
	}
	return count > 0
}

// RankAddresses is RankNodes for a client that knows only addresses.
func RankAddresses(key string, addresses []string) []string {
	return rankItems(key, addresses, func(address *string) string { return *address })
}

func rankItems[T any](key string, items []T, getName func(*T) string) []T {
	type scoredIndex struct {
		score uint64
		index int
	}
	keyHash := hashText(key)
	scores := make([]scoredIndex, len(items))
	for index := range items {
		scores[index] = scoredIndex{computeScore(keyHash, getName(&items[index])), index}
	}
	slices.SortFunc(scores, func(a, b scoredIndex) int { return cmp.Compare(b.score, a.score) })
	ranked := make([]T, len(items))
	for rank, scored := range scores {
		ranked[rank] = items[scored.index]
	}
	return ranked
}

func computeScore(keyHash uint64, name string) uint64 {
	return mixBits(keyHash ^ hashName(name))
}

func hashName(name string) uint64 { return mixBits(hashText(name)) }

// hashText is 64-bit FNV-1a. The hash must be equal in every process, which rules out hash/maphash.
func hashText(text string) uint64 {
	hash := uint64(14695981039346656037)
	for index := range len(text) {
		hash = (hash ^ uint64(text[index])) * 1099511628211
	}
	return hash
}

// mixBits is the SplitMix64 finalizer. FNV alone gives correlated scores to names that differ in one digit.
func mixBits(value uint64) uint64 {
	value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
	value = (value ^ value>>27) * 0x94d049bb133111eb
	return value ^ value>>31
}
