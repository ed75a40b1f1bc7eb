package etcdserver

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.uber.org/zap"

	"vaselka/internal/transport/wait"
)

// A copy of a member's data may lack votes and writes, and etcd cannot tell. The marker is a file that holds its own
// birth time, which no copy preserves.

const (
	// acceptedMarker is what an operator writes into the marker of a copy that is the newest version of the data.
	acceptedMarker = "current"
	// markedFragment ends the client URL that a member publishes through Raft. It tells the others that the member's data
	// has a marker, so that data without one is from before its upgrade.
	markedFragment = "marked"
)

func getMarkerPath(dataDirectory string) string {
	return filepath.Join(dataDirectory, "member", "original")
}

// writeMarker replaces the marker with a new file, so that an earlier copy does not match even if it is written in place.
func writeMarker(dataDirectory string) error {
	path := getMarkerPath(dataDirectory)
	file, err := os.Create(path + ".new")
	if err != nil {
		return err
	}
	birthTime, err := readBirthTime(file.Name())
	if err == nil {
		_, err = fmt.Fprint(file, birthTime)
	}
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	return os.Rename(file.Name(), path)
}

// renewMarker bounds the age of a copy that matches the marker, until ctx ends.
func renewMarker(ctx context.Context, dataDirectory string) {
	for wait.Sleep(ctx, time.Second) {
		_ = writeMarker(dataDirectory) // The previous marker stays valid, and etcd reports a failing disk itself.
	}
}

// invalidateMarker makes the next start treat the data as a copy.
func invalidateMarker(dataDirectory string) error {
	return os.WriteFile(getMarkerPath(dataDirectory), []byte("outdated"), 0o600)
}

// readCommitIndex returns the newest Raft index that the data shows as committed.
func readCommitIndex(dataDirectory string) (uint64, error) {
	directory := filepath.Join(dataDirectory, "member", "wal")
	snapshots, err := wal.ValidSnapshotEntries(zap.NewNop(), directory)
	if err != nil || len(snapshots) == 0 {
		return 0, err
	}
	state, err := wal.Verify(zap.NewNop(), directory, snapshots[len(snapshots)-1])
	return state.GetCommit(), err
}

// readCopyState returns copyAbsent for the original, copyFound or copyUnmarked.
func readCopyState(dataDirectory string) (int64, error) {
	path := getMarkerPath(dataDirectory)
	recorded, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return copyUnmarked, nil
	}
	if err != nil {
		return 0, err
	}
	birthTime, err := readBirthTime(path)
	if string(recorded) == strconv.FormatInt(birthTime, 10) || strings.TrimSpace(string(recorded)) == acceptedMarker {
		return copyAbsent, err
	}
	return copyFound, err
}

// archiveCopy moves the data to a directory that etcd ignores.
func archiveCopy(dataDirectory string) error {
	directory := filepath.Join(dataDirectory, "member")
	return os.Rename(directory, fmt.Sprintf("%s-copy-%d", directory, time.Now().Unix()))
}
