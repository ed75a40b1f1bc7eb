package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"vaselka/internal/lab/experiment/demo"
)

const defaultDataDirectory = "vaselka-data"

func newUpCommand() *cobra.Command {
	var config demo.Config
	command := &cobra.Command{
		Use:   "up",
		Short: "Run a whole cluster and synthetic channels on this machine",
		Long: `Run 3 control nodes, 2 ingest nodes, 4 origins, 2 relays, 2 edges, a router and synthetic channels on loopback.

Once the channels play, <data-dir>/cluster.json lists the URLs, the admin token, and each node's process ID and
command. A node that exits is not restarted.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if config.ChannelCount < 0 {
				return fmt.Errorf("--channels is %d, expected at least 0", config.ChannelCount)
			}
			config.Output = command.OutOrStdout()
			return demo.Run(command.Context(), config)
		},
	}
	flags := command.Flags()
	flags.StringVar(&config.Cluster.DataDirectory, "data-dir", defaultDataDirectory, "`directory` for certificates, logs and the nodes' data")
	flags.IntVar(&config.Cluster.BasePort, "base-port", 8400, "first of 46 consecutive `port`s; 0 picks a free range")
	flags.IntVar(&config.ChannelCount, "channels", 2, "`number` of synthetic channels, named demo-1 to demo-N")
	return command
}
