// Package tune searches a player algorithm's parameters in the simulator.
package tune

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"

	"golang.org/x/sync/errgroup"

	"vaselka/player"
)

const (
	populationSize = 24
	eliteCount     = 6
	// concurrentCandidateCount fills the cores that a simulation leaves idle while its last shared link runs.
	concurrentCandidateCount = 3
	// The deviation of each parameter is a share of its scale.
	initialDeviation = 0.2
	minDeviation     = 0.02
	// deviationInertia keeps the search from collapsing onto the first good generation.
	deviationInertia = 0.7
)

// Values holds one value per parameter, by name.
type Values = map[string]float64

// Search maximizes a score with the cross-entropy method: each generation draws candidates from independent normal
// distributions, and refits those to the best candidates. The mean of several good candidates is less sensitive to
// the noise of one simulation than the best single one.
type Search struct {
	parameters        []player.Parameter
	means, deviations []float64
	random            *rand.Rand
}

// NewSearch starts from the parameters' values.
func NewSearch(parameters []player.Parameter, seed uint64) *Search {
	search := &Search{parameters: parameters, random: rand.New(rand.NewPCG(seed, 0))}
	for _, parameter := range parameters {
		search.means = append(search.means, parameter.Value)
		search.deviations = append(search.deviations, initialDeviation*getScale(parameter))
	}
	return search
}

// getScale returns a parameter's range, or less if it starts at the low end of a wide one, as a timeout does.
func getScale(parameter player.Parameter) float64 {
	span := parameter.Maximum - parameter.Minimum
	return min(span, max(span/8, 3*math.Abs(parameter.Value)))
}

// Values returns the current estimate of the best values.
func (s *Search) Values() Values { return s.nameValues(s.means) }

// nameValues rounds to three significant digits, so that a printed result reproduces its score.
func (s *Search) nameValues(point []float64) Values {
	values := Values{}
	for index, parameter := range s.parameters {
		rounded, _ := strconv.ParseFloat(strconv.FormatFloat(point[index], 'g', 3, 64), 64) // The text is a number.
		values[parameter.Name] = min(max(rounded, parameter.Minimum), parameter.Maximum)
	}
	return values
}

type candidate struct {
	point []float64
	score float64
}

// RunGeneration scores populationSize candidates, concurrently, and moves the search towards the best.
func (s *Search) RunGeneration(computeScore func(Values) (float64, error)) error {
	candidates := make([]candidate, populationSize)
	var group errgroup.Group
	group.SetLimit(concurrentCandidateCount)
	for index := range candidates {
		candidates[index].point = s.drawPoint()
		group.Go(func() (err error) {
			candidates[index].score, err = computeScore(s.nameValues(candidates[index].point))
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	slices.SortStableFunc(candidates, func(a, b candidate) int { return cmp.Compare(b.score, a.score) })
	s.refit(candidates[:eliteCount])
	return nil
}

func (s *Search) drawPoint() []float64 {
	point := make([]float64, len(s.parameters))
	for index, parameter := range s.parameters {
		value := s.means[index] + s.deviations[index]*s.random.NormFloat64()
		point[index] = min(max(value, parameter.Minimum), parameter.Maximum)
	}
	return point
}

// refit measures the spread from the previous mean, so that a parameter that is still moving keeps a wide step.
func (s *Search) refit(elite []candidate) {
	for index, parameter := range s.parameters {
		var mean, variance float64
		for _, member := range elite {
			step := member.point[index] - s.means[index]
			mean += member.point[index] / eliteCount
			variance += step * step / eliteCount
		}
		deviation := deviationInertia*s.deviations[index] + (1-deviationInertia)*math.Sqrt(variance)
		s.means[index], s.deviations[index] = mean, max(deviation, minDeviation*getScale(parameter))
	}
}
