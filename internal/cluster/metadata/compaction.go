package metadata

import "time"

// CompactionInterval is the least time for which etcd keeps its history. A watch that is further behind reads its keys again.
const CompactionInterval = 5 * time.Minute
