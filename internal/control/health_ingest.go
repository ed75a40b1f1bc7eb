package control

import (
	"cmp"
	"fmt"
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
		addFinding(input.UplinkDelaySeconds > maxQueueSeconds, admin.HealthHost,
			"slow uplink or overloaded encoder: frames arrive %.1f s late", input.UplinkDelaySeconds)
		addFinding(input.LossCount > 0 && input.LossAgeSeconds < maxLossAgeSeconds, admin.HealthHost,
			"the uplink has lost video, which resumes only at a keyframe")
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
