package browser

import (
	"fmt"
	"os/exec"
)

// InstallPackages installs the npm packages that the lock file in directory lists, unless they are already there.
func InstallPackages(directory string) error {
	command := exec.Command("npm", "install", "--no-save", "--no-audit", "--no-fund", "--ignore-scripts")
	command.Dir = directory
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("npm install in %s: %w: %s", directory, err, output)
	}
	return nil
}
