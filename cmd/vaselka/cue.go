package main

import (
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"vaselka/internal/control/admin"
)

func newCueCommand(options *adminOptions) *cobra.Command {
	command := newAdminAction(options, "cue NAME CUE_ID [ATTRIBUTE=VALUE...]", "Mark the next frame of a broadcast, such as the start of a deal", cobra.MinimumNArgs(2),
		func(ctx context.Context, client *admin.Client, arguments []string) error {
			attributes, err := parseAttributes(arguments[2:])
			if err != nil {
				return err
			}
			return client.CreateCue(ctx, arguments[0], admin.Cue{ID: arguments[1], Attributes: attributes})
		})
	command.Example = `  vaselka channel cue demo-1 deal-7 title="Linen shirt" price='$19' duration=20`
	return command
}

func parseAttributes(arguments []string) (map[string]string, error) {
	attributes := make(map[string]string)
	for _, argument := range arguments {
		name, value, isAssignment := strings.Cut(argument, "=")
		if !isAssignment {
			return nil, fmt.Errorf("argument %q is not of the form ATTRIBUTE=VALUE; quote a value that contains spaces", argument)
		}
		if _, isRepeated := attributes[name]; isRepeated {
			return nil, fmt.Errorf("cue attribute name %q is repeated", name)
		}
		attributes[name] = value
	}
	return attributes, nil
}
