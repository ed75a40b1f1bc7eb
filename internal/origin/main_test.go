package origin_test

import (
	"flag"
	"testing"
)

// maxParallelTestCount replaces the default of -test.parallel, which is the core count. Most tests start etcd and four
// origins. Dozens of those in one process delay each other until the origins detect an overload.
const maxParallelTestCount = "2"

func TestMain(m *testing.M) {
	if err := flag.Set("test.parallel", maxParallelTestCount); err != nil {
		panic(err)
	}
	m.Run()
}
