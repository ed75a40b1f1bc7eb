package topology

import "slices"

// InterleaveZones reorders items so that every prefix is spread evenly over zones, and keeps each zone's order.
func InterleaveZones[T any](items []T, getZone func(T) string) []T {
	var rounds [][]T
	countByZone := map[string]int{}
	for _, item := range items {
		zone := getZone(item)
		round := countByZone[zone]
		countByZone[zone]++
		if round == len(rounds) {
			rounds = append(rounds, nil)
		}
		rounds[round] = append(rounds[round], item)
	}
	return slices.Concat(rounds...)
}
