// Package affinity gives the processes of a benchmark their own cores.
package affinity

import (
	"cmp"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"unicode"
)

// Cores lists CPU numbers.
type Cores []int

// BuildCommandPrefix returns the arguments that run a command on the cores.
func (c Cores) BuildCommandPrefix() []string {
	return []string{"taskset", "-c", strings.ReplaceAll(strings.Trim(fmt.Sprint([]int(c)), "[]"), " ", ",")}
}

// SortByDeviceInterrupts orders the cores by the number that each has handled since the boot, from the fewest.
func (c Cores) SortByDeviceInterrupts() {
	text, _ := os.ReadFile("/proc/interrupts") // Without the file, the order stays.
	counts := countDeviceInterrupts(string(text))
	slices.SortStableFunc(c, func(a, b int) int { return cmp.Compare(counts["CPU"+strconv.Itoa(a)], counts["CPU"+strconv.Itoa(b)]) })
}

// countDeviceInterrupts sums the numbered rows of /proc/interrupts by column title.
func countDeviceInterrupts(text string) map[string]int {
	header, rows, _ := strings.Cut(text, "\n")
	titles, counts := strings.Fields(header), map[string]int{}
	for row := range strings.Lines(rows) {
		if fields := strings.Fields(row); len(fields) > len(titles) && unicode.IsDigit(rune(fields[0][0])) {
			for index, title := range titles {
				count, _ := strconv.Atoi(fields[index+1]) // The kernel writes a number in each column.
				counts[title] += count
			}
		}
	}
	return counts
}
