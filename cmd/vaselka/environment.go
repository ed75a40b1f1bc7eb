package main

import (
	"os"
	"slices"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"vaselka/internal/cluster/topology"
	"vaselka/internal/node/config"
)

// applyEnvironment sets command's unset flags, except ignoredNames, from VASELKA_* variables. A variable may belong to another
// command, because one shell or environment file often serves several.
func applyEnvironment(command *cobra.Command, ignoredNames ...string) error {
	flags := pflag.NewFlagSet(command.Name(), pflag.ContinueOnError)
	command.Flags().VisitAll(func(flag *pflag.Flag) {
		if !slices.Contains(ignoredNames, flag.Name) {
			flags.AddFlag(flag)
		}
	})
	return config.ApplyEnvironment(flags, os.Environ(), func(name string) bool { return hasFlag(command.Root(), name) })
}

// listNodeFlagNames returns those of a subcommand's own flags that a role has too. Such a variable describes the machine's nodes,
// and not the request.
func listNodeFlagNames(command *cobra.Command) (names []string) {
	for _, role := range command.Root().Commands() {
		if slices.Contains(topology.ListRoles(), topology.Role(role.Name())) {
			command.LocalFlags().VisitAll(func(flag *pflag.Flag) {
				if role.Flag(flag.Name) != nil {
					names = append(names, flag.Name)
				}
			})
		}
	}
	return names
}

func hasFlag(command *cobra.Command, name string) bool {
	return command.Flag(name) != nil ||
		slices.ContainsFunc(command.Commands(), func(child *cobra.Command) bool { return hasFlag(child, name) })
}
