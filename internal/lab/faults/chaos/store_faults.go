package chaos

import (
	"context"

	"vaselka/internal/lab/experiment/scenario"
	"vaselka/internal/lab/faults/s3server"
	"vaselka/internal/transport/wait"
)

var storeFaults = map[scenario.Action]s3server.Fault{
	scenario.ActionFailArchive: s3server.Refusal, scenario.ActionHangArchive: s3server.Hang, scenario.ActionLoseArchiveResponses: s3server.LostResponses,
}

// NeedsArchiveServer reports whether the scenario's faults need Testbed.ArchiveServer.
func NeedsArchiveServer(plan *scenario.Scenario) bool {
	for _, fault := range plan.Faults {
		if fault.Action.IsArchiveFault() {
			return true
		}
	}
	return false
}

// failArchive starts a fault of the archive's store. It runs beside the later entries, so that they can happen during it.
func (j *injection) failArchive(ctx context.Context) error {
	j.begin(ctx)
	endFault := j.ArchiveServer.StartFault(storeFaults[j.fault.Action])
	j.background.Go(func() {
		defer endFault()
		wait.Sleep(ctx, j.fault.Duration)
	})
	return nil
}
