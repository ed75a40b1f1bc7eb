package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"vaselka/internal/control/admin"
	"vaselka/internal/node/config"
)

func newBackupCommand(options *adminOptions) *cobra.Command {
	var command *cobra.Command
	command = adminCall[admin.Backup]{
		use: "backup", summary: "Print all channels and their hashed keys as JSON", arguments: cobra.NoArgs,
		call: func(ctx context.Context, client *admin.Client, _ []string) (admin.Backup, error) {
			backup, err := client.Backup(ctx)
			if count := len(backup.OmittedOutputs); count > 0 {
				command.PrintErrf("warning: the backup has no keys of outputs, so it cannot restore the %d in omitted_outputs; keep their URLs elsewhere\n", count)
			}
			return backup, err
		},
	}.buildCommand(options)
	return command
}

func newRestoreCommand(options *adminOptions) *cobra.Command {
	return adminCall[admin.RestoreResult]{
		use: "restore FILE", summary: "Create the channels of a backup that do not exist", arguments: cobra.ExactArgs(1),
		call: func(ctx context.Context, client *admin.Client, arguments []string) (admin.RestoreResult, error) {
			backup, err := readBackup(arguments[0])
			if err != nil {
				return admin.RestoreResult{}, err
			}
			return client.RestoreBackup(ctx, backup)
		},
		print: func(output io.Writer, result admin.RestoreResult) {
			fmt.Fprintf(output, "%d channels restored; %d already existed and were not changed\n", result.RestoredCount, len(result.ExistingNames))
			if len(result.MissingOutputs) > 0 {
				fmt.Fprintln(output, "A backup has no keys of outputs. Add these again with \"vaselka channel add-output\":\nCHANNEL\tID\tTARGET\tRUNG")
			}
			for _, missing := range result.MissingOutputs {
				fmt.Fprintf(output, "%s\t%s\t%s\t%s\n", missing.ChannelName, missing.ID, missing.URL, cmp.Or(missing.Rung, "highest"))
			}
		},
	}.buildCommand(options)
}

// readBackup is as strict as the admin API, which sees only the fields that are decoded here.
func readBackup(path string) (backup admin.Backup, err error) {
	text, err := config.ReadText(path)
	if err != nil {
		return backup, err
	}
	if strings.TrimSpace(text) == "" {
		return backup, fmt.Errorf("%s is empty", path)
	}
	decoder := json.NewDecoder(strings.NewReader(text))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&backup); err != nil {
		return backup, fmt.Errorf(`%s is not the output of "vaselka channel backup": %w`, path, err)
	}
	if _, err := decoder.Token(); !errors.Is(err, io.EOF) {
		return backup, fmt.Errorf("%s has data after its first backup", path)
	}
	return backup, nil
}
