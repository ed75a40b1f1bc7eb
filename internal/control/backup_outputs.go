package control

import (
	"context"
	"slices"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/control/admin"
)

// listOmittedOutputs describes the outputs of channels at revision.
func (a *API) listOmittedOutputs(ctx context.Context, revision int64, channels map[string]metadata.Channel) (omitted []admin.OmittedOutput, err error) {
	entries, _, err := a.Outputs.ListAtRevision(ctx, revision)
	for _, entry := range entries {
		if entry.Value.ChannelID != channels[entry.Key].ID {
			continue
		}
		for _, output := range entry.Value.Outputs {
			omitted = append(omitted, admin.OmittedOutput{ChannelName: entry.Key, ID: output.ID, URL: a.describeOutput(entry, output).URL, Rung: output.Rung})
		}
	}
	return omitted, err
}

// selectMissingOutputs returns the outputs of backup whose IDs no output of their channels has.
func (a *API) selectMissingOutputs(ctx context.Context, backup admin.Backup) ([]admin.OmittedOutput, error) {
	entries, err := a.Outputs.List(ctx)
	existing := make(map[string][]metadata.Output, len(entries))
	for _, entry := range entries {
		if entry.Value.ChannelID == a.Channels.Cached(entry.Key).Value.ID {
			existing[entry.Key] = entry.Value.Outputs
		}
	}
	return slices.DeleteFunc(backup.OmittedOutputs, func(output admin.OmittedOutput) bool { return findOutput(existing[output.ChannelName], output.ID) >= 0 }), err
}
