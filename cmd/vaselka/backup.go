package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"vaselka/internal/control/admin"
	"vaselka/internal/node/config"
)

func newBackupCommand(options *adminOptions) *cobra.Command {
	var command *cobra.Command
	command = adminCall[json.RawMessage]{
		use: "backup", summary: "Print all channels and their hashed keys as JSON", arguments: cobra.NoArgs,
		call: func(ctx context.Context, client *admin.Client, _ []string) (json.RawMessage, error) {
			backup, err := client.BackupJSON(ctx)
			if err != nil {
				return nil, err
			}
			var summary struct {
				Version        int        `json:"version"`
				OmittedOutputs []struct{} `json:"omitted_outputs"`
			}
			if json.Unmarshal(backup, &summary) != nil || summary.Version == 0 {
				return nil, fmt.Errorf("the response is %.80q, expected a backup", backup)
			}
			if count := len(summary.OmittedOutputs); count > 0 {
				command.PrintErrf("warning: the backup has no keys of outputs, so it cannot restore the %d in omitted_outputs; keep their URLs elsewhere\n", count)
			}
			return backup, nil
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
			return client.RestoreBackupJSON(ctx, backup)
		},
		print: func(output io.Writer, result admin.RestoreResult) {
			changedNames := slices.Sorted(slices.Values(slices.Concat(result.SuspendedNames, result.RestrictedNames, result.NamesWithRevokedViewers)))
			unchangedNames := slices.DeleteFunc(result.ExistingNames, func(name string) bool {
				_, isChanged := slices.BinarySearch(changedNames, name)
				return isChanged
			})
			fmt.Fprintf(output, "%d channels restored; %d already existed and were not changed\n", result.RestoredCount, len(unchangedNames))
			for _, name := range result.RenamedNames {
				fmt.Fprintf(output, "%s was not restored, because a channel of another name has its ID\n", name)
			}
			for _, name := range result.SuspendedNames {
				fmt.Fprintf(output, "%s is suspended, because it was or may have been after the backup; \"vaselka channel set %[1]s --suspended=false\" lifts that\n", name)
			}
			for _, name := range result.RestrictedNames {
				fmt.Fprintf(output, "%s is private or lacks a stream key of the backup, because that changed or may have after the backup\n", name)
			}
			for _, name := range result.NamesWithRevokedViewers {
				fmt.Fprintf(output, "%s refuses the viewers who were revoked after the backup\n", name)
			}
			for _, name := range result.ConflictingNames {
				fmt.Fprintf(output, "%s was restricted after the backup, but in part was not changed, because access has been granted since its restore; check its settings, stream keys and revoked viewers\n", name)
			}
			for _, name := range result.DrainedRegions {
				fmt.Fprintf(output, "region %s is drained, as it was before the recovery; \"vaselka region resume %[1]s\" ends that\n", name)
			}
			if result.SkippedRevocationCount > 0 {
				fmt.Fprintf(output, "%d revocations of certificates were not restored, because they are of another CA, or no valid control node has signed them\n", result.SkippedRevocationCount)
			}
			if result.AccessLogError != "" {
				fmt.Fprintf(output, "Repeat the suspensions and revocations that followed the backup, or this command once the store answers, because the archive could not be read: %s\n", result.AccessLogError)
			}
			if len(result.MissingOutputs) > 0 {
				fmt.Fprintln(output, "A backup has no keys of outputs. Add these again with \"vaselka channel add-output\":\nCHANNEL\tID\tTARGET\tRUNG")
			}
			for _, missing := range result.MissingOutputs {
				fmt.Fprintf(output, "%s\t%s\t%s\t%s\n", missing.ChannelName, missing.ID, missing.URL, cmp.Or(missing.Rung, "highest"))
			}
		},
	}.buildCommand(options)
}

// readBackup checks only that the file is a backup. The control node knows the fields of its release.
func readBackup(path string) (backup json.RawMessage, err error) {
	text, err := config.ReadText(path)
	if err != nil {
		return backup, err
	}
	if strings.TrimSpace(text) == "" {
		return backup, fmt.Errorf("%s is empty", path)
	}
	decoder := json.NewDecoder(strings.NewReader(text))
	if err := decoder.Decode(&backup); err != nil {
		return backup, fmt.Errorf(`%s is not the output of "vaselka channel backup": %w`, path, err)
	}
	if _, err := decoder.Token(); !errors.Is(err, io.EOF) {
		return backup, fmt.Errorf("%s has data after its first backup", path)
	}
	var fields map[string]json.RawMessage
	if json.Unmarshal(backup, &fields) != nil || fields["channels"] == nil {
		return backup, fmt.Errorf(`%s is not the output of "vaselka channel backup": it has no field "channels"`, path)
	}
	return backup, nil
}
