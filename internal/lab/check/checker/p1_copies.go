package checker

import (
	"fmt"
	"slices"

	"vaselka/internal/lab/check/history"
)

var ruleTooFewCopies = rule{P1, "advertised before two copies"}

const requiredCopyCount = 2

type storedCopy struct {
	*history.Copy
	reported instant
}

// nodeAudit is what is known about the scans of one origin's files.
type nodeAudit struct {
	// scans holds the first and the last scan time of each recording process.
	scans        map[int]period
	lastScanTime history.Time
	powerLosses  []powerLoss
	// sequenceInterval is at least 1; see history.Audit.
	sequenceInterval uint64
}

// powerLoss is a scan of the files that survived a power loss.
type powerLoss struct {
	*history.Audit
	// previousScanTime is no later than the loss.
	previousScanTime history.Time
}

func (c *checker) addAudit(source int, audit *history.Audit) {
	node := c.audits[audit.Node]
	if node == nil {
		node = &nodeAudit{scans: map[int]period{}, lastScanTime: audit.ScanTime}
		c.audits[audit.Node] = node
	}
	node.sequenceInterval = max(1, audit.SequenceInterval)
	if audit.IsAfterPowerLoss {
		node.powerLosses = append(node.powerLosses, powerLoss{audit, node.lastScanTime})
	}
	scans, isKnown := node.scans[source]
	if !isKnown {
		scans.start = audit.ScanTime
		if audit.IsAfterPowerLoss {
			scans.start = node.lastScanTime // No file expires while the origin is down.
		}
	}
	node.scans[source], node.lastScanTime = period{scans.start, audit.ScanTime}, audit.ScanTime
}

// isAudited reports whether the scans would have found every copy of a part that was advertised at the given time.
// A process's first scan also finds the records of the window before it.
func (c *checker) isAudited(advertised history.Time, sequence uint64) bool {
	for _, node := range c.audits {
		isCovered := false
		for _, scans := range node.scans {
			isCovered = isCovered || scans.start.Add(-retrievalWindow) <= advertised && advertised.Add(c.options.ClockTolerance) <= scans.end
		}
		if !isCovered || sequence%node.sequenceInterval != 0 {
			return false
		}
	}
	return len(c.audits) > 0
}

func (c *checker) addCopy(source int, stored *history.Copy) {
	if segment := c.segment(c.channel(stored.Channel), stored.Sequence); segment != nil && len(stored.Checksums) > 0 {
		part := segment.part(min(max(stored.Part, 0), maxPartIndex))
		part.copies = append(part.copies, storedCopy{stored, instant{source, c.now}})
	}
}

// checkCopies judges a part if two copies were found, or if every origin was audited when it was advertised.
func (c *checker) checkCopies(channel *channelState, segment *segmentState) {
	for index, part := range segment.parts {
		if part.advertised.time == 0 {
			continue
		}
		nodes, rejections := c.listHolders(segment, part)
		if len(nodes) < requiredCopyCount && !c.isAudited(part.advertised.time, segment.sequence) {
			c.report.UnauditedPartCount++
			continue
		}
		c.report.AuditedPartCount++
		if len(nodes) < requiredCopyCount {
			c.reportViolation(ruleTooFewCopies, part.advertised.time, "%s part %d.%d was stored by %v; other copies: %q",
				channel.name, segment.sequence, index, nodes, rejections)
		}
		if slices.ContainsFunc(part.copies, func(stored storedCopy) bool { return c.findPowerLoss(stored, part) != nil }) {
			c.report.PowerLossPartCount++
		}
	}
}

// listHolders returns the nodes that held a part when it was advertised, and why other copies do not count.
func (c *checker) listHolders(segment *segmentState, part *partState) (nodes, rejections []string) {
	var judgedNodes []string
	for _, stored := range part.copies {
		switch loss := c.findPowerLoss(stored, part); {
		case slices.Contains(judgedNodes, stored.Node):
			// A later process reports the same record again, without knowing when it was absent.
		case stored.Timeline != segment.timeline || !hasReceivedBytes(stored.Copy, part):
			rejections = append(rejections, stored.Node+" holds other bytes")
		case loss != nil && !hasSurvived(stored, part, loss):
			rejections = append(rejections, fmt.Sprintf("%s lost it with its power before %v", stored.Node, loss.ScanTime))
		case c.isKnownBefore(part.advertised, instant{stored.reported.source, stored.AbsentTime}):
			rejections = append(rejections, fmt.Sprintf("%s lacked it at %v", stored.Node, stored.AbsentTime))
			judgedNodes = append(judgedNodes, stored.Node)
		default:
			nodes, judgedNodes = append(nodes, stored.Node), append(judgedNodes, stored.Node)
		}
	}
	return nodes, rejections
}

// findPowerLoss returns the first power loss that a copy had to survive, or nil.
func (c *checker) findPowerLoss(stored storedCopy, part *partState) *powerLoss {
	node := c.audits[stored.Node]
	if node == nil {
		return nil
	}
	index := slices.IndexFunc(node.powerLosses, func(loss powerLoss) bool { return loss.ScanTime >= stored.reported.time })
	if index < 0 {
		return nil
	}
	loss := &node.powerLosses[index]
	if stored.reported.time <= loss.DamageTime || part.advertised.time < loss.previousScanTime.Add(-retrievalWindow) {
		return nil
	}
	return loss
}

func hasSurvived(stored storedCopy, part *partState, loss *powerLoss) bool {
	return slices.ContainsFunc(part.copies, func(later storedCopy) bool {
		return later.Node == stored.Node && later.PowerLossScanTime == loss.ScanTime &&
			later.Timeline == stored.Timeline && hasReceivedBytes(later.Copy, part)
	})
}

func hasReceivedBytes(stored *history.Copy, part *partState) bool {
	for rung, rendition := range part.renditions {
		if rendition.media != nil && rendition.media.Checksum != stored.Checksums[rung] {
			return false
		}
	}
	return true
}
