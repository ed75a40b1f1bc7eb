package bench

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
)

// Merge combines the results at or below directory, and checks their histories together. A run with a missing or
// unreadable shard is reported, and marked as invalid.
func Merge(directory string) (*Report, error) {
	var results []*ShardResult
	var readErrors []error
	err := filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.Name() != resultFileName {
			return err
		}
		result, err := readShardResult(path)
		if err != nil {
			readErrors = append(readErrors, err)
			return nil
		}
		if results = append(results, result); result.RunIdentity != results[0].RunIdentity {
			return fmt.Errorf("%s belongs to the run %+v, and an earlier file to %+v", path, result.RunIdentity, results[0].RunIdentity)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	if len(results) == 0 {
		return nil, errors.Join(append(readErrors, fmt.Errorf("%s has no readable %s", directory, resultFileName))...)
	}
	missingViewers, err := listMissingShards("viewer", results, func(result *ShardResult) bool { return result.Load != nil })
	if err != nil {
		return nil, err
	}
	missingEncoders, err := listMissingShards("encoder", results, func(result *ShardResult) bool { return result.RunsEncoders })
	if err != nil {
		return nil, err
	}
	built := buildReport(results)
	for _, reason := range []string{missingViewers, missingEncoders} {
		if reason != "" {
			built.invalidate(reason)
		}
	}
	for _, err := range readErrors {
		built.addFailure(err.Error())
	}
	built.checkHistory(directory)
	return built, nil
}

// listMissingShards describes the shards of one kind that have no result, or returns "".
func listMissingShards(kind string, results []*ShardResult, isOfKind func(*ShardResult) bool) (string, error) {
	shardCount, isPresent := 0, map[int]bool{}
	for _, result := range results {
		if !isOfKind(result) {
			continue
		}
		if isPresent[result.Shard.Index] {
			return "", fmt.Errorf("%s shard %v has two results", kind, result.Shard)
		}
		if shardCount != 0 && result.Shard.Count != shardCount {
			return "", fmt.Errorf("%s shard %v does not belong with the others, which are of %d", kind, result.Shard, shardCount)
		}
		shardCount, isPresent[result.Shard.Index] = result.Shard.Count, true
	}
	if shardCount == 0 {
		return fmt.Sprintf("no %s shard has a result", kind), nil
	}
	var missing []int
	for index := range shardCount {
		if !isPresent[index] {
			missing = append(missing, index)
		}
	}
	if len(missing) == 0 {
		return "", nil
	}
	return fmt.Sprintf("%s shards %v of %d have no result", kind, missing, shardCount), nil
}
