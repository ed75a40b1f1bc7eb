package metadata

import (
	"crypto/rand"
	"fmt"
	"strconv"
	"strings"
	"time"
)

// errEarlierHistory refuses the etcd that a recovery has replaced.
const errEarlierHistory rollbackError = "etcd is refused, because a node has seen the channels of a later cluster" + rollbackAdvice

// generateHistoryID returns a random ID that includes the time, which orders a recovered etcd after its predecessor.
func generateHistoryID() string { return fmt.Sprintf("%s-%d", rand.Text(), time.Now().UnixNano()) }

// parseHistoryTime returns the Unix time of a history ID in nanoseconds, or 0 for that of an earlier release.
func parseHistoryTime(historyID string) int64 {
	_, text, _ := strings.Cut(historyID, "-")
	nanoseconds, _ := strconv.ParseInt(text, 10, 64)
	return nanoseconds
}
