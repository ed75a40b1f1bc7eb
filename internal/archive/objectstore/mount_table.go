package objectstore

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
)

// checkMounts returns an error if directory is in a mount point of the fstab(5) at tablePath on which nothing is mounted. It compares
// devices, because a service's sandbox can bind that path to itself.
func checkMounts(tablePath, directory string) error {
	table, _ := os.ReadFile(tablePath) // A container has none.
	resolved, _ := filepath.EvalSymlinks(directory)
	for line := range strings.Lines(string(table)) {
		fields := strings.Fields(line)
		if len(fields) < 3 || strings.HasPrefix(fields[0], "#") || len(fields) > 3 && strings.Contains(fields[3], "bind") {
			continue
		}
		target := filepath.Clean(strings.ReplaceAll(fields[1], `\040`, " "))
		if !strings.HasPrefix(filepath.Clean(directory)+"/", target+"/") && !strings.HasPrefix(resolved+"/", target+"/") || target == "/" {
			continue
		}
		var own, parent syscall.Stat_t
		if syscall.Stat(target, &own) != nil || syscall.Stat(target+"/..", &parent) != nil || own.Dev == parent.Dev {
			return fmt.Errorf("%s lists %s, on which nothing is mounted", tablePath, target)
		}
	}
	return nil
}
