package chaos

import (
	"errors"
	"os"
	"slices"

	"vaselka/internal/lab/experiment/scenario"
	"vaselka/internal/lab/faults/namespace"
)

func hasAction(faults []scenario.Fault, actions ...scenario.Action) bool {
	return slices.ContainsFunc(faults, func(fault scenario.Fault) bool {
		return fault.Action == scenario.ActionRandom || slices.Contains(actions, fault.Action)
	})
}

func needsNetwork(plan *scenario.Scenario) bool {
	return len(plan.Cluster.Links) > 0 || hasAction(plan.Faults, scenario.ActionPartition, scenario.ActionBacklog, scenario.ActionDelay)
}

func needsDisks(faults []scenario.Fault) bool {
	return hasAction(faults, scenario.ActionPowerLoss, scenario.ActionFullDisk, scenario.ActionSlowDisk)
}

// EnterNamespaces calls namespace.Enter if the scenario needs firewall rules, mounts or shaped uplinks.
func EnterNamespaces(plan *scenario.Scenario) error {
	if !needsNetwork(plan) && !needsDisks(plan.Faults) && !plan.ShapesUplinks() {
		return nil
	}
	if os.Geteuid() != 0 {
		return errors.New("shaped uplinks, links between nodes, network faults and disk faults need Linux and root")
	}
	if err := namespace.Enter(); err != nil || !needsNetwork(plan) {
		return err
	}
	return errors.Join(prepareNetwork(), prepareLinks(plan.Cluster.Links))
}
