package node

import (
	"math"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/assert"
)

func TestCgroupMemoryLimit(t *testing.T) {
	for expected, texts := range map[int64]map[string]string{
		math.MaxInt64: {"proc/self/cgroup": "0::/\n", "sys/fs/cgroup/memory.max": "max\n"},
		1000: {
			"proc/self/cgroup":                      "0::/system.slice/edge.service\n",
			"sys/fs/cgroup/system.slice/memory.max": "1000\n", "sys/fs/cgroup/system.slice/edge.service/memory.max": "3000\n",
		},
		2000: {"proc/self/cgroup": "5:cpu:/\n4:memory:/docker/1f\n0::/\n", "sys/fs/cgroup/memory/memory.limit_in_bytes": "2000\n"},
	} {
		root := fstest.MapFS{}
		for path, text := range texts {
			root[path] = &fstest.MapFile{Data: []byte(text)}
		}
		assert.Equal(t, expected, readCgroupMemoryLimit(root))
	}
}
