package main

import (
	"errors"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"vaselka/internal/cluster/topology"
	"vaselka/internal/node"
	"vaselka/internal/node/config"
)

func newRoleCommand(role topology.Role, summary string) *cobra.Command {
	command := &cobra.Command{
		Use:   string(role),
		Short: summary,
		Long: summary + `.

Each flag can also be a variable (--peer-listen is VASELKA_PEER_LISTEN) or a key of the --config file.
SIGTERM hands the node's work to other nodes before it exits. SIGHUP reloads its certificate.`,
		Args: cobra.NoArgs,
	}
	flags := command.Flags()
	flags.SortFlags = false
	configPath := flags.String(config.FileFlagName, "", "YAML `file` whose keys are the names of these flags")
	process := node.New(role, flags, node.TCPNetwork{})
	command.RunE = func(command *cobra.Command, _ []string) error {
		hangups := make(chan os.Signal, 1)
		signal.Notify(hangups, syscall.SIGHUP) // It stays in effect during the drain.
		process.ReloadOn(hangups)
		if err := applyEnvironment(command); err != nil {
			return err
		}
		if *configPath != "" {
			if err := config.ApplyFile(flags, *configPath); err != nil {
				return err
			}
		}
		if err := process.Run(command.Context()); !errors.Is(err, node.ErrRegionDrained) {
			return err
		}
		select {
		case <-command.Context().Done(): // The new process would not know of a SIGTERM that arrived while Run closed its files.
			return nil
		default:
			return restartProcess()
		}
	}
	return command
}
