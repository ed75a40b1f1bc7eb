package chaos

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"vaselka/internal/cluster/topology"
	"vaselka/internal/lab/experiment/scenario"
	"vaselka/internal/node/launcher"
	"vaselka/internal/transport/wait"
)

const (
	// oldDiskAge is the least age of the copy that an origin comes back with.
	oldDiskAge = 2 * time.Second
	// A slow disk accepts writes for writeInterval after each stall.
	writeStall    = 700 * time.Millisecond
	writeInterval = 20 * time.Millisecond
	// corruptionSpacing is the mean distance between the corrupted bytes of a file.
	corruptionSpacing = 256 << 10
)

// repeatOnDisks applies a step to each target's disk, again and again for the fault's duration.
func (j *injection) repeatOnDisks(ctx context.Context, step func(*disk) error, interval time.Duration) error {
	for _, node := range j.nodes {
		if j.disks[node.Name] == nil {
			return fmt.Errorf("%s has no disk; only origins and control nodes do", node.Name)
		}
	}
	j.begin(ctx)
	ctx, cancel := context.WithTimeout(ctx, j.fault.Duration)
	defer cancel()
	return forEachNode(j.nodes, func(node *launcher.Node) (err error) {
		for ; err == nil && ctx.Err() == nil; wait.Sleep(ctx, interval) {
			err = step(j.disks[node.Name])
		}
		return err
	})
}

func (j *injection) slowDisks(ctx context.Context) error {
	return j.repeatOnDisks(ctx, func(d *disk) error { return d.stallWrites(writeStall) }, writeInterval)
}

// fillDisks restarts a node that exits on a write error, as its service manager would.
func (j *injection) fillDisks(ctx context.Context) error {
	if err := j.repeatOnDisks(ctx, (*disk).fill, pollInterval); err != nil {
		return err
	}
	return forEachNode(j.nodes, func(node *launcher.Node) error {
		if err := os.Remove(j.disks[node.Name].fillerPath()); err != nil || !hasExited(node) {
			return err
		}
		return restartNodes(ctx, []*launcher.Node{node})
	})
}

func getOldCopyPath(node *launcher.Node) string { return node.DataDirectory + ".old" }

// saveOldDisks copies the files of the origins that will come back with an old disk.
func (j *injection) saveOldDisks(ctx context.Context) error {
	if j.fault.Disk != scenario.DiskOld {
		return nil
	}
	defer wait.Sleep(ctx, oldDiskAge)
	return forEachNode(filterRole(j.nodes, topology.RoleOrigin), func(node *launcher.Node) (err error) {
		// A file can expire between being listed and being copied.
		for err = fs.ErrNotExist; errors.Is(err, fs.ErrNotExist) && ctx.Err() == nil; {
			err = errors.Join(os.RemoveAll(getOldCopyPath(node)), os.CopyFS(getOldCopyPath(node), os.DirFS(node.DataDirectory)))
		}
		return err
	})
}

// damageDisks gives the killed origins the fault's disk state. Killed control nodes lose their disks too, if that
// state is empty and they are a minority: etcd survives nothing more.
func (j *injection) damageDisks() error {
	if j.fault.Disk == "" || j.fault.Disk == scenario.DiskIntact {
		return nil
	}
	controls := filterRole(j.nodes, topology.RoleControl)
	if j.fault.Disk == scenario.DiskEmpty && 2*len(controls) < len(j.Cluster.ListNodes(topology.RoleControl)) {
		if err := forEachNode(controls, func(node *launcher.Node) error { return clearDirectory(node.DataDirectory) }); err != nil {
			return err
		}
	}
	if j.fault.Disk == scenario.DiskEmpty {
		if err := forEachNode(filterRole(j.nodes, topology.RoleArchiver), func(node *launcher.Node) error { return clearDirectory(node.DataDirectory) }); err != nil {
			return err
		}
	}
	for _, node := range filterRole(j.nodes, topology.RoleOrigin) {
		err := j.auditors[node.Name].DamageFiles(func() error {
			switch j.fault.Disk {
			case scenario.DiskEmpty:
				return clearDirectory(node.DataDirectory)
			case scenario.DiskOld:
				return errors.Join(clearDirectory(node.DataDirectory),
					os.CopyFS(node.DataDirectory, os.DirFS(getOldCopyPath(node))), os.RemoveAll(getOldCopyPath(node)))
			case scenario.DiskCorrupt:
				return filepath.WalkDir(node.DataDirectory, j.corruptFile)
			}
			return nil
		})
		if err != nil {
			return fmt.Errorf("make the disk of %s %s: %w", node.Name, j.fault.Disk, err)
		}
	}
	return nil
}

// clearDirectory keeps the directory itself, which may be a mount point.
func clearDirectory(directory string) error {
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		err = errors.Join(err, os.RemoveAll(filepath.Join(directory, entry.Name())))
	}
	return err
}

func (j *injection) corruptFile(path string, entry fs.DirEntry, err error) error {
	if err != nil || !entry.Type().IsRegular() {
		return err
	}
	data, err := os.ReadFile(path)
	if err != nil || len(data) == 0 {
		return err
	}
	for range 1 + len(data)/corruptionSpacing {
		data[j.random.IntN(len(data))] ^= 1 << j.random.IntN(8)
	}
	return os.WriteFile(path, data, 0)
}
