// Package baseline holds the algorithms of other players, which run inside package player for comparison with its
// own. Times are in seconds and rates in bit/s.
package baseline

import (
	"fmt"
	"math/rand/v2"
	"strings"

	"vaselka/player"
	"vaselka/player/abr"
	"vaselka/player/estimator"
)

var algorithms = []player.Algorithm{
	player.DefaultAlgorithm,
	&algorithm{name: "hlsjs", build: buildHLSJS},
	&algorithm{name: "exoplayer", build: buildExoPlayer},
	&algorithm{name: "bola", build: buildBOLA},
	&algorithm{name: "lolp", build: buildLoLPlus},
	&algorithm{name: "l2a", build: buildL2A},
	&algorithm{name: "robustmpc", build: buildRobustMPC},
	&algorithm{name: "hlsjs-tuned", build: buildHLSJS, tuned: tunedHLSJS},
	&algorithm{name: "exoplayer-tuned", build: buildExoPlayer, tuned: tunedExoPlayer},
	&algorithm{name: "bola-tuned", build: buildBOLA, tuned: tunedBOLA},
	&algorithm{name: "lolp-tuned", build: buildLoLPlus, tuned: tunedLoLPlus},
	&algorithm{name: "l2a-tuned", build: buildL2A, tuned: tunedL2A},
	&algorithm{name: "robustmpc-tuned", build: buildRobustMPC, tuned: tunedRobustMPC},
}

// Names returns the name of the player's own algorithm, and then those of the baselines.
func Names() []string {
	names := make([]string, len(algorithms))
	for index, candidate := range algorithms {
		names[index] = candidate.Name()
	}
	return names
}

// Find returns the algorithm with the given name. The empty name stands for the player's own.
func Find(name string) (player.Algorithm, error) {
	for _, candidate := range algorithms {
		if name == "" || candidate.Name() == name {
			return candidate, nil
		}
	}
	return nil, fmt.Errorf("unknown algorithm %q, expected one of %s", name, strings.Join(Names(), ", "))
}

type algorithm struct {
	name  string
	build func(parameters player.ParameterReader) player.Strategy
	// tuned replaces the defaults that build declares.
	tuned map[string]float64
}

func (a *algorithm) Name() string { return a.name }

func (a *algorithm) NewStrategy(read player.ParameterReader, _ *rand.Rand) player.Strategy {
	return a.build(func(name string, value, minimum, maximum float64) float64 {
		if tuned, isTuned := a.tuned[name]; isTuned {
			value = tuned
		}
		return read(name, value, minimum, maximum)
	})
}

// passive provides the methods of abr.Selector that most rules do not need.
type passive struct{}

func (passive) ReviseRung(state *abr.State) int   { return state.Rung }
func (passive) ShouldSkip(*abr.State) bool        { return false }
func (passive) ObserveTransfer(*estimator.Sample) {}
