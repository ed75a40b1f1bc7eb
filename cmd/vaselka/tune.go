package main

import (
	"github.com/spf13/cobra"

	"vaselka/internal/lab/experiment/scenario"
	"vaselka/internal/lab/experiment/tune"
	"vaselka/internal/lab/load/baseline"
	"vaselka/internal/lab/network/trace"
)

func newTuneCommand() *cobra.Command {
	var config tune.Config
	var algorithmName, crowdPath string
	command := &cobra.Command{
		Use:     "tune TRACE_DIRECTORY",
		Short:   "Search a player's parameters for the highest deal reach, on the tuning half of each trace set",
		Example: "  vaselka tune traces --abr hlsjs",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			sets, err := trace.LoadSets(arguments[0])
			if err != nil {
				return err
			}
			if config.Sets, err = trace.SelectHalf(sets, "tuning"); err != nil {
				return err
			}
			if config.Algorithm, err = baseline.Find(algorithmName); err != nil {
				return err
			}
			if crowdPath != "" {
				if config.Crowd, err = scenario.Load(crowdPath); err != nil {
					return err
				}
			}
			values, err := tune.Run(command.Context(), config, command.ErrOrStderr())
			if err != nil {
				return err
			}
			return tune.WriteValues(command.OutOrStdout(), values)
		},
	}
	flags := command.Flags()
	flags.StringVar(&algorithmName, "abr", "", "`name` of the player")
	flags.StringSliceVar(&config.ParameterNames, "parameters", nil, "`names` of the parameters to search (default: all)")
	flags.StringVar(&crowdPath, "crowd", "", "scenario `file` whose shared links must also be stable and fair")
	flags.Float64Var(&config.MinBitrateShare, "min-bitrate-share", 0.75, "floor of the mean bitrate, as a share of the capped capacity")
	flags.IntVar(&config.GenerationCount, "generations", 25, "number of generations of 24 simulations")
	flags.Uint64Var(&config.Seed, "seed", 100, "seed of the search and of its simulations")
	return command
}
