package control

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"vaselka/internal/cluster/status"
	"vaselka/internal/control/admin"
	"vaselka/internal/media"
	"vaselka/internal/origin/packager"
)

// Thresholds of diagnoseIngest.
const (
	// maxQueueSeconds is a delay before the writer that uses up much of a viewer's buffer.
	maxQueueSeconds = 0.5
	// maxKeyframeIntervalSeconds is the longest interval at which every segment starts with a keyframe.
	maxKeyframeIntervalSeconds = 2.3
	maxLookaheadSeconds        = 0.2
	maxDroppedShare            = 0.1
	// maxSRTLatencySeconds is what the deadline of 3 s leaves for a retransmission.
	maxSRTLatencySeconds = 1.5
	// maxLossAgeSeconds is the time for which a loss is reported.
	maxLossAgeSeconds = 3
	// maxPictureAgeSeconds exceeds the stills of a slide show, which the cluster holds.
	maxPictureAgeSeconds = 3
	// maxReportSkewSeconds bounds the difference between the ages of two nodes' reports.
	maxReportSkewSeconds = 1.25
)

// diagnoseIngest names every finding about a host's stream. The state is that of the first, and stays HealthOK for
// encoder settings that only add a constant delay.
func diagnoseIngest(tree []admin.TreeNode, writer *status.Writer) admin.Health {
	health, reasons := admin.Health{State: admin.HealthOK}, []string{}
	addFinding := func(isFound bool, state admin.HealthState, format string, arguments ...any) {
		if isFound {
			if reasons = append(reasons, fmt.Sprintf(format, arguments...)); health.State == admin.HealthOK {
				health.State = state
			}
		}
	}
	for _, node := range tree {
		input := node.Ingest
		if input == nil {
			continue
		}
		addFinding(input.WasSuspended, admin.HealthCluster, "%s was suspended", node.Name)
		addFinding(input.PictureAgeSeconds > maxPictureAgeSeconds && input.FrameAgeSeconds < packager.LossTimeout.Seconds() && !isAwaitingKeyframe(input),
			admin.HealthHost, "the encoder has sent audio, but no picture for %.1f s", input.PictureAgeSeconds)
		addFinding(input.UplinkDelaySeconds > maxQueueSeconds, admin.HealthHost,
			"slow uplink or overloaded encoder: frames arrive %.1f s late", input.UplinkDelaySeconds)
		addFinding(isAwaitingKeyframe(input), admin.HealthHost, "the uplink has lost video, which resumes only at a keyframe")
		addFinding(input.UndecodableShare > maxDroppedShare, admin.HealthHost,
			"%.0f%% of the encoder's frames cannot be decoded", 100*input.UndecodableShare)
		addFinding(input.RepairProblem != "", admin.HealthHost, "%s", input.RepairProblem)
		addFinding(input.Incompatibility != "", admin.HealthHost, "the stream is passed through with %s, which iPhones may not play", input.Incompatibility)
		addFinding(input.IsFormatUnsupported, admin.HealthHost, "on %s, %s", node.Name, input.Problem)
		transcoderNode := cmp.Or(input.TranscoderNode, node.Name)
		addFinding(input.TranscoderDelaySeconds > maxQueueSeconds, admin.HealthCluster,
			"the transcoder on %s is %.1f s behind", transcoderNode, input.TranscoderDelaySeconds)
		addFinding(input.TranscoderDroppedShare > maxDroppedShare, admin.HealthCluster,
			"the transcoder on %s drops %.0f%% of the frames", transcoderNode, 100*input.TranscoderDroppedShare)
		addFinding(input.Problem != "" && !input.IsFormatUnsupported, admin.HealthCluster, "on %s, %s", node.Name, input.Problem)
		addFinding(input.SRTLatencySeconds > maxSRTLatencySeconds, admin.HealthHost,
			"the SRT latency is %.1f s, so one lost packet can make every viewer that late", input.SRTLatencySeconds)
		hasLongInterval := input.KeyframeIntervalSeconds > maxKeyframeIntervalSeconds && input.Protocol != "whip" // Its keyframes come on request.
		addFinding(hasLongInterval && !input.IsTranscoded, admin.HealthHost,
			"the keyframe interval is %.1f s, so viewers wait that long to join", input.KeyframeIntervalSeconds)
		addFinding(hasLongInterval && input.IsTranscoded, admin.HealthOK,
			"the keyframe interval is %.1f s, which transcoding shortens", input.KeyframeIntervalSeconds)
		addFinding(input.HasReordering, admin.HealthOK, "frame reordering (B-frames) adds delay")
		addFinding(input.LookaheadSeconds > maxLookaheadSeconds, admin.HealthOK,
			"x264 holds %.1f s of video, which its tune zerolatency avoids", input.LookaheadSeconds)
	}
	addFinding(health.State == admin.HealthOK && writer.SourceDelaySeconds > media.MaxTimelySourceDelay.Seconds(), admin.HealthHost,
		"slow uplink or encoder: frames arrive %.1f s after their capture", writer.SourceDelaySeconds)
	health.Reason = strings.Join(reasons, "; ")
	return health
}

func isAwaitingKeyframe(input *status.Ingest) bool {
	return input.LossCount > 0 && input.LossAgeSeconds < maxLossAgeSeconds
}

// attributeFrameInterval names the stage behind the host's node whose own measurement has most of the writer's longest
// frame interval. It returns HealthHost without a reason if the frames were already that irregular on their arrival.
func attributeFrameInterval(tree []admin.TreeNode, writer *status.Writer) admin.Health {
	index := slices.IndexFunc(tree, func(node admin.TreeNode) bool { return node.Ingest != nil })
	if index < 0 {
		return admin.Health{State: admin.HealthHost} // A native encoder's frames pass no stage that holds them.
	}
	nodeName, input, intervalSeconds := tree[index].Name, tree[index].Ingest, writer.LongestFrameIntervalSeconds
	isOutputIrregular := input.LongestOutputIntervalSeconds >= intervalSeconds/2
	switch {
	case input.LongestInputIntervalSeconds >= intervalSeconds/2, isOutputIrregular && (!input.IsTranscoded || input.UndecodableShare > maxDroppedShare):
		return admin.Health{State: admin.HealthHost}
	case isOutputIrregular:
		return newHealth(admin.HealthCluster, "the transcoder on %s has stalled for %.1f s", cmp.Or(input.TranscoderNode, nodeName), input.LongestOutputIntervalSeconds)
	case intervalSeconds > input.LongestOutputIntervalSeconds+maxReportSkewSeconds:
		return newHealth(admin.HealthCluster, "frames leave %s on time, but reach the writer up to %.1f s apart", nodeName, intervalSeconds)
	}
	return newHealth(admin.HealthUnknown, "frames reach the writer up to %.1f s apart, and %s has reported no such interval", intervalSeconds, nodeName)
}

// isHostSending reports whether frames still reach the node that ends the host's connection, however slowly.
func isHostSending(tree []admin.TreeNode, writer *status.Writer) bool {
	frameAgeSeconds := writer.FrameAgeSeconds
	for _, node := range tree {
		if node.Ingest != nil && node.Ingest.FrameAgeSeconds > 0 {
			frameAgeSeconds = min(frameAgeSeconds, node.Ingest.FrameAgeSeconds)
		}
	}
	return frameAgeSeconds < packager.LossTimeout.Seconds()
}
