package main

import (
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
	return adminCall[admin.Backup]{
		use: "backup", summary: "Print all channels and their hashed keys as JSON", arguments: cobra.NoArgs,
		call: func(ctx context.Context, client *admin.Client, _ []string) (admin.Backup, error) {
			return client.Backup(ctx)
		},
	}.buildCommand(options)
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
