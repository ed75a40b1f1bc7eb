package affinity

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyDeviceInterruptsAreCounted(t *testing.T) {
	require.Equal(t, map[string]int{"CPU0": 7, "CPU2": 30}, countDeviceInterrupts(`      CPU0  CPU2
  38:    2    30  PCI-MSIX-0000:00:03.0  1-edge  virtio2-input.0
  39:    5     0  PCI-MSIX-0000:00:03.0  2-edge  virtio2-output.0
 LOC:  900   100  Local timer interrupts
 ERR:    0
`))
}
