// Package durablefile replaces small files so that a power loss leaves each with its previous or its new content.
package durablefile

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

const stagingSuffix = ".new"

// File is the new content of a path. Mode applies if the path does not exist. Otherwise it keeps its mode and owner.
type File struct {
	Path string
	Data []byte
	Mode fs.FileMode
}

// Replace has stored files durably when it returns. It replaces none until all are written, so a full disk leaves a key and its
// certificate matching. It follows symbolic links, and creates missing directories.
func Replace(files ...File) error { return replaceFiles(files, (*os.File).Sync) }

func replaceFiles(files []File, syncFile func(*os.File) error) error {
	var paths []string
	for _, file := range files {
		if target, err := filepath.EvalSymlinks(file.Path); err == nil {
			file.Path = target
		}
		if err := stageFile(file, syncFile); err != nil {
			return err
		}
		paths = append(paths, file.Path)
	}
	directories := map[string]bool{}
	for _, path := range paths {
		if err := os.Rename(path+stagingSuffix, path); err != nil {
			return err
		}
		directories[filepath.Dir(path)] = true
	}
	for directory := range directories {
		if err := syncDirectory(directory, syncFile); err != nil {
			return err
		}
	}
	return nil
}

func stageFile(file File, syncFile func(*os.File) error) error {
	if err := errors.Join(os.MkdirAll(filepath.Dir(file.Path), 0o700), os.RemoveAll(file.Path+stagingSuffix)); err != nil {
		return err
	}
	staged, err := os.OpenFile(file.Path+stagingSuffix, os.O_WRONLY|os.O_CREATE|os.O_EXCL, file.Mode)
	if err != nil {
		return err
	}
	if previous, statErr := os.Stat(file.Path); statErr == nil {
		owner := previous.Sys().(*syscall.Stat_t)
		err = errors.Join(staged.Chown(int(owner.Uid), int(owner.Gid)), staged.Chmod(previous.Mode().Perm()))
	}
	if err == nil {
		_, err = staged.Write(file.Data)
	}
	return errors.Join(err, syncFile(staged), staged.Close())
}

// SyncDirectory makes the names in a directory outlast a power loss.
func SyncDirectory(path string) error { return syncDirectory(path, (*os.File).Sync) }

func syncDirectory(path string, syncFile func(*os.File) error) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(syncFile(directory), directory.Close())
}
