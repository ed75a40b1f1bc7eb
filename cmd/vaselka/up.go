package main

import (
	"fmt"
	"os"
	"slices"

	"github.com/spf13/cobra"

	"vaselka/internal/cluster/topology"
	"vaselka/internal/lab/experiment/demo"
	"vaselka/internal/node/config"
	"vaselka/internal/node/launcher"
)

const (
	defaultDataDirectory = "vaselka-data"
	maxRegionCount       = 8
	nodeFlagUsage        = "a flag for the nodes of a role, such as edge:--workers=2; may be repeated"
)

func newUpCommand() *cobra.Command {
	var config demo.Config
	command := &cobra.Command{
		Use:   "up",
		Short: "Run a whole cluster and synthetic channels on this machine",
		Long: `Run 3 control nodes, 2 ingest nodes, 4 origins, 2 relays, 2 edges, a router, 2 archivers and synthetic channels on loopback.

Once the channels play, <data-dir>/cluster.json lists the URLs, the admin token, and each node's process ID and
command. A node that exits is not restarted.

A variable such as VASELKA_PLAYBACK_KEY_FILE applies to every role that has its flag. --node-flag overrides it.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := applyEnvironment(command); err != nil {
				return err
			}
			if err := prependNodeVariables(command, &config.Cluster.NodeFlags); err != nil {
				return err
			}
			if config.ChannelCount < 0 {
				return fmt.Errorf("--channels is %d, expected at least 0", config.ChannelCount)
			}
			if count := config.Cluster.RegionCount; count < 0 || count > maxRegionCount {
				return fmt.Errorf("--regions is %d, expected 0 to %d", count, maxRegionCount)
			}
			for _, role := range []topology.Role{topology.RoleControl, topology.RoleRelay} { // Repetitions of this flag add up.
				config.Cluster.NodeFlags[role] = append(config.Cluster.NodeFlags[role], "--output-networks=127.0.0.0/8,::1/128")
			}
			config.Output = command.OutOrStdout()
			return demo.Run(command.Context(), config)
		},
	}
	flags := command.Flags()
	flags.StringVar(&config.Cluster.DataDirectory, "data-dir", defaultDataDirectory, "`directory` for certificates, logs and the nodes' data")
	flags.IntVar(&config.Cluster.BasePort, "base-port", 8400, "first of 50 consecutive `port`s; 0 picks a free range")
	flags.IntVar(&config.ChannelCount, "channels", 2, "`number` of synthetic channels, named demo-1 to demo-N")
	flags.IntVar(&config.Cluster.RegionCount, "regions", 0, "`number` of regions, named region-1 to region-N; each has its own nodes and ports, and they share the control nodes")
	flags.StringVar(&config.Cluster.ArchiveURL, "archive-url", "", "`URL` of the store of recordings (default: the directory \"archive\" in --data-dir)")
	flags.Var(&config.Cluster.NodeFlags, "node-flag", nodeFlagUsage)
	return command
}

// prependNodeVariables turns the VASELKA_* variables of nodes into flags that precede nodeFlags, so that the commands in
// cluster.json have them too. It warns of those that the launcher decides itself.
func prependNodeVariables(command *cobra.Command, nodeFlags *launcher.NodeFlags) error {
	merged := launcher.NodeFlags{}
	for variable := range config.ListVariables(os.Environ()) {
		roles := slices.DeleteFunc(topology.ListRoles(), func(role topology.Role) bool {
			return newRoleCommand(role, "").Flag(variable.FlagName) == nil
		})
		if len(roles) == 0 || command.Flag(variable.FlagName) != nil {
			continue
		}
		if launcher.IsManagedFlag(variable.FlagName) {
			command.PrintErrf("vaselka: %s is ignored, because up decides --%s for its nodes\n", variable.Name, variable.FlagName)
			continue
		}
		for _, role := range roles {
			if err := merged.Set(fmt.Sprintf("%s:--%s=%s", role, variable.FlagName, variable.Value)); err != nil {
				return fmt.Errorf("environment variable %s: %w", variable.Name, err)
			}
		}
	}
	for role, arguments := range *nodeFlags {
		merged[role] = append(merged[role], arguments...)
	}
	*nodeFlags = merged
	return nil
}
