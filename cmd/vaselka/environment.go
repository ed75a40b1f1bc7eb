package main

import (
	"os"
	"slices"

	"github.com/spf13/cobra"

	"vaselka/internal/node/config"
)

// applyEnvironment sets command's unset flags from VASELKA_* variables. A variable may belong to another command,
// because one shell or environment file often serves several.
func applyEnvironment(command *cobra.Command) error {
	return config.ApplyEnvironment(command.Flags(), os.Environ(), func(name string) bool { return hasFlag(command.Root(), name) })
}

func hasFlag(command *cobra.Command, name string) bool {
	return command.Flag(name) != nil ||
		slices.ContainsFunc(command.Commands(), func(child *cobra.Command) bool { return hasFlag(child, name) })
}
