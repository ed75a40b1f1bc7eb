// Package affinity gives the processes of a benchmark their own cores.
package affinity

import (
	"fmt"
	"strings"
)

// Cores lists CPU numbers.
type Cores []int

// BuildCommandPrefix returns the arguments that run a command on the cores.
func (c Cores) BuildCommandPrefix() []string {
	return []string{"taskset", "-c", strings.ReplaceAll(strings.Trim(fmt.Sprint([]int(c)), "[]"), " ", ",")}
}
