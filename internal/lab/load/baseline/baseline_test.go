package baseline

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/player"
)

func TestEveryParameterDefaultIsValid(t *testing.T) {
	for _, tested := range algorithms {
		parameters, values := player.ListParameters(tested), map[string]float64{}
		for _, parameter := range parameters {
			values[parameter.Name] = parameter.Value
		}
		assert.Len(t, values, len(parameters), "%s repeats a parameter name", tested.Name())
		_, err := player.New(player.Config{URL: "http://router/live/demo/index.m3u8", Algorithm: tested, Parameters: values}, nil)
		require.NoError(t, err)
	}
}

func TestFindRejectsAnUnknownName(t *testing.T) {
	_, err := Find("best")
	assert.ErrorContains(t, err, `unknown algorithm "best", expected one of vaselka, hlsjs,`)
}
