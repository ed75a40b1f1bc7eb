package main

import (
	"fmt"

	"github.com/spf13/cobra"
)

// improveUsageErrors makes the commands below parent refuse an unknown subcommand, and name the arguments that they
// expect. By itself, cobra answers the first with the help text and status 0, and only counts the second.
func improveUsageErrors(parent *cobra.Command) {
	for _, command := range parent.Commands() {
		improveUsageErrors(command)
		if !command.Runnable() {
			command.Args = cobra.NoArgs
			command.RunE = func(command *cobra.Command, _ []string) error { return command.Help() }
		}
		checkArguments := command.Args
		command.Args = func(command *cobra.Command, arguments []string) error {
			if err := checkArguments(command, arguments); err != nil {
				return fmt.Errorf("%w\nUsage: %s\n\"%s --help\" has the details", err, command.UseLine(), command.CommandPath())
			}
			return nil
		}
	}
}
