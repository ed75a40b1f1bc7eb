// Command vaselka runs the nodes of a Vaselka Live cluster and the tools that operate and measure one.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// The first signal cancels ctx and starts a graceful shutdown. A second one gets the default handling.
	context.AfterFunc(ctx, stop)
	if err := newRootCommand().ExecuteContext(ctx); err != nil {
		fmt.Fprintln(os.Stderr, "vaselka:", err)
		os.Exit(1)
	}
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "vaselka",
		Short:         "Low-Latency HLS from the encoder's frame to the viewer's screen",
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.AddCommand(
		// One constructor per line.
		newBenchCommand(),
		newCheckCommand(),
		newRecordCommand(),
		newPlayCommand(),
		newSimulateCommand(),
		newTuneCommand(),
	)
	return root
}
