package bench

import (
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"

	"vaselka/internal/lab/load/loadgen"

	"github.com/klauspost/compress/zstd"
)

// Compact shrinks the output of one machine's processes to about a third, without changing what Merge reports.
func Compact(outputDirectory string) error {
	return errors.Join(combineLoads(outputDirectory), recompressHistories(outputDirectory))
}

// combineLoads moves the viewers' measurements into one result. No report divides them more finely than by machine.
func combineLoads(outputDirectory string) error {
	paths, err := filepath.Glob(filepath.Join(outputDirectory, "*", resultFileName))
	if err != nil {
		return err
	}
	var sum *loadgen.Result
	results := map[string]*ShardResult{}
	for _, path := range paths {
		result, err := readShardResult(path)
		if err != nil {
			return err
		}
		if results[path] = result; sum == nil {
			sum = result.Load
		} else if result.Load != nil {
			sum.Merge(result.Load)
			result.Load = loadgen.NewResult()
		}
	}
	for path, result := range results {
		err = errors.Join(err, result.writeFile(filepath.Dir(path)))
	}
	return err
}

// recompressHistories replaces the recorders' compression, which must be fast and flush often.
func recompressHistories(outputDirectory string) error {
	paths, err := filepath.Glob(filepath.Join(outputDirectory, "*", "*.jsonl.zst"))
	for _, path := range paths {
		data, err := readCompressedFile(path)
		if err == nil {
			err = writeCompressedFile(path, data)
		}
		if err != nil {
			return err
		}
	}
	return err
}

func readCompressedFile(path string) ([]byte, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	decompressor, err := zstd.NewReader(bytes.NewReader(data))
	if err != nil {
		return nil, err
	}
	defer decompressor.Close()
	return io.ReadAll(decompressor)
}

// writeCompressedFile replaces an earlier file atomically.
func writeCompressedFile(path string, data []byte) error {
	compressor, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedBestCompression), zstd.WithEncoderConcurrency(1))
	if err != nil {
		return err
	}
	if err := os.WriteFile(path+".new", compressor.EncodeAll(data, nil), 0o644); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}
