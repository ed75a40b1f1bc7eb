package chaos

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"vaselka/internal/lab/check/history"
	"vaselka/internal/lab/experiment/scenario"
	"vaselka/internal/lab/load/encoder"
	"vaselka/internal/media"
	"vaselka/internal/node/launcher"
	"vaselka/internal/transport/wait"
)

// injection is one occurrence of a fault.
type injection struct {
	*Injector
	fault  scenario.Fault
	random *rand.Rand
	// isOverlapping reports that other faults run at the same time, so that no target applies to this one.
	isOverlapping bool

	id        int
	partIndex int
	host      *encoder.Host
	channel   string
	nodes     []*launcher.Node
	// successor is the member of nodes that is hit a moment after the others, or nil.
	successor *launcher.Node
	// nestedAction runs the fault's During.
	nestedAction errgroup.Group
}

// actions holds the function of each action. It calls begin immediately before it applies the fault, and returns
// when the fault has been undone.
var actions = map[scenario.Action]func(*injection, context.Context) error{
	scenario.ActionKill:            (*injection).killNodes,
	scenario.ActionPowerLoss:       (*injection).killNodes,
	scenario.ActionPause:           (*injection).pauseNodes,
	scenario.ActionPartition:       (*injection).partitionNodes,
	scenario.ActionBacklog:         (*injection).backlogNodes,
	scenario.ActionDelay:           (*injection).delayNodes,
	scenario.ActionLimitCPU:        (*injection).limitCPU,
	scenario.ActionThrottle:        (*injection).throttleNodes,
	scenario.ActionDrain:           (*injection).drainNodes,
	scenario.ActionFullDisk:        (*injection).fillDisks,
	scenario.ActionSlowDisk:        (*injection).slowDisks,
	scenario.ActionStallUplink:     (*injection).stallUplink,
	scenario.ActionShapeUplink:     (*injection).shapeUplink,
	scenario.ActionResetConnection: (*injection).resetConnection,
	scenario.ActionRestartEncoder:  (*injection).restartEncoder,
	scenario.ActionSecondEncoder:   (*injection).runSecondEncoder,
	scenario.ActionStopRung:        (*injection).stopRung,
	scenario.ActionOmitKeyframe:    (*injection).omitKeyframe,
	scenario.ActionRecreateChannel: (*injection).runAdminAction,
	scenario.ActionRotateKey:       (*injection).runAdminAction,
	scenario.ActionPostCues:        (*injection).runAdminAction,
	scenario.ActionRestore:         (*injection).restoreCluster,

	scenario.ActionFailArchive:          (*injection).failArchive,
	scenario.ActionHangArchive:          (*injection).failArchive,
	scenario.ActionLoseArchiveResponses: (*injection).failArchive,
}

func (i *Injector) newInjection(fault scenario.Fault, random *rand.Rand, isOverlapping bool) *injection {
	return &injection{Injector: i, fault: fault, random: random, isOverlapping: isOverlapping, id: int(i.lastFaultID.Add(1))}
}

func (j *injection) run(ctx context.Context, repetition int) error {
	const partsPerSegment = 5
	hosts := j.listProbedHosts()
	j.host, j.partIndex = hosts[j.id%len(hosts)], repetition%partsPerSegment
	if j.fault.Channel > 0 {
		j.host = j.Hosts[j.fault.Channel-1]
	}
	j.channel = j.host.Config().Channel
	if err := j.reserveNodes(ctx); err != nil {
		return err
	}
	defer j.releaseNodes()
	defer j.Recorder.Record(history.Event{Fault: &history.Fault{ID: j.id, IsEnd: true}})
	if j.fault.During == scenario.ActionSellOut {
		if err := j.startDeal(ctx); err != nil {
			return err
		}
	}
	if err := errors.Join(actions[j.fault.Action](j, ctx), j.nestedAction.Wait()); ctx.Err() == nil {
		return err
	}
	return nil
}

// begin waits for the fault's part index, and records the fault's start.
func (j *injection) begin(ctx context.Context) {
	regionChannels := j.listRegionChannels(ctx)
	wait.Sleep(ctx, j.timeUntilPart())
	names := make([]string, len(j.nodes))
	for index, node := range j.nodes {
		names[index] = node.Name
	}
	event := &history.Fault{
		ID: j.id, Label: describeFault(j.fault),
		Detail:             strings.TrimSpace(fmt.Sprintf("%s at part %d of %s", strings.Join(names, ", "), j.partIndex, j.channel)),
		UnreachableServers: j.listUnreachableServers(),
		MayDestroyMedia:    j.recordDiskLoss(),
		DropsPackets:       j.fault.Action == scenario.ActionPartition,
		RegionChannels:     regionChannels,
		DeletesAllChannels: j.fault.Action == scenario.ActionRestore,
	}
	if j.fault.Action == scenario.ActionRecreateChannel || j.fault.During == scenario.ActionRecreateChannel {
		event.DeletedChannel = j.channel
	}
	if j.fault.Action == scenario.ActionStallUplink || j.fault.Action == scenario.ActionShapeUplink {
		event.UplinkChannel = j.channel
	}
	if j.isOverlapping {
		event.Label = "random " + string(j.fault.Action)
		event.Detail = describeFault(j.fault) + ": " + event.Detail
	} else {
		event.Limits = j.limits()
	}
	j.Logger.Info("injecting fault", "fault", event.Label, "detail", event.Detail)
	j.Recorder.Record(history.Event{Fault: event})
}

// timeUntilPart aims at the fault's part index. Half of the injections come in the few milliseconds in which that
// part is being committed, and the others at any time while its frames arrive.
func (j *injection) timeUntilPart() time.Duration {
	const commitWindow = 8 * time.Millisecond
	session := j.host.Session()
	segmentDuration := session.CaptureTime(session.KeyframeInterval).Sub(session.StartTime)
	frameDuration := session.CaptureTime(1).Sub(session.StartTime)
	if segmentDuration == 0 {
		return 0
	}
	offset := time.Duration(j.partIndex) * media.PartTarget
	if j.random.IntN(2) == 0 {
		offset += media.PartTarget - frameDuration + drawDuration(j.random, 0, commitWindow)
	} else {
		offset += drawDuration(j.random, 0, media.PartTarget)
	}
	elapsed := history.Now().Sub(history.Time(session.StartTime.UnixMicro())) - encoder.IngestDelay
	return (offset - elapsed%segmentDuration + segmentDuration) % segmentDuration
}

func drawDuration(random *rand.Rand, low, high time.Duration) time.Duration {
	return low + time.Duration(random.Int64N(int64(high-low)))
}

// waitForDuration keeps the fault in force for its duration, and starts the action that the scenario places inside it.
func (j *injection) waitForDuration(ctx context.Context) {
	if action := adminActions[j.fault.During]; action != nil {
		j.nestedAction.Go(func() error { return action(j, ctx, j.fault.Duration/2) })
	}
	wait.Sleep(ctx, j.fault.Duration)
}

func describeFault(fault scenario.Fault) string {
	words := []string{string(fault.Action)}
	for _, target := range fault.Targets {
		words = append(words, string(target))
	}
	if len(fault.Peers) > 0 {
		words = append(words, fmt.Sprint("from ", fault.Peers))
	}
	if fault.CPUShare != 0 {
		words = append(words, fmt.Sprint("to ", fault.CPUShare))
	}
	if fault.Delay != 0 {
		words = append(words, fmt.Sprint("by ", fault.Delay))
	}
	for _, option := range []string{string(fault.Direction), string(fault.Disk), string(fault.During)} {
		if option != "" {
			words = append(words, "("+option+")")
		}
	}
	for _, step := range fault.Steps {
		words = append(words, describeUplinkStep(step))
	}
	if fault.FrameRate != 0 {
		words = append(words, fmt.Sprintf("(%g frames/s)", fault.FrameRate))
	}
	if fault.ClockOffset != 0 || fault.DriftPPM != 0 {
		words = append(words, fmt.Sprintf("(clock %v, %d ppm)", fault.ClockOffset, fault.DriftPPM))
	}
	if fault.Duration != 0 {
		words = append(words, fault.Duration.Round(100*time.Millisecond).String())
	}
	return strings.Join(words, " ")
}
