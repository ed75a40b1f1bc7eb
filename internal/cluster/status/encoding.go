package status

import (
	"bytes"
	"encoding/json"
	"hash/maphash"
	"iter"
	"slices"
)

// A report is JSON, whose only line breaks precede the members of its last field, "channels". Those are sorted, so a reader finds a channel
// by a binary search, and decodes no other. A report without line breaks is decoded whole.
const channelsStart, channelsEnd = `,"channels":{`, "}}"

func encodeReport(report Report) ([]byte, error) {
	lines := make([][]byte, 0, len(report.Channels))
	for name, channel := range report.Channels {
		value, err := json.Marshal(channel)
		if err != nil {
			return nil, err
		}
		lines = append(lines, append(encodeChannelKey(name), value...))
	}
	report.Channels = nil
	data, err := json.Marshal(report)
	if err != nil || len(lines) == 0 {
		return data, err
	}
	slices.SortFunc(lines, bytes.Compare)
	return slices.Concat(data[:len(data)-1], []byte(channelsStart+"\n"), bytes.Join(lines, []byte(",\n")), []byte(channelsEnd)), nil
}

// encodeChannelKey returns the start of a channel's line. No key is a prefix of another.
func encodeChannelKey(name string) []byte {
	key, _ := json.Marshal(name) // A string cannot fail.
	return append(key, ':')
}

// decodeReport returns nil for invalid data. With defersChannels, the report may refer to data.
func decodeReport(data []byte, defersChannels bool) (report *Report) {
	var lines []byte
	if head, rest, hasLines := bytes.Cut(data, []byte(channelsStart+"\n")); defersChannels && hasLines {
		data, lines = slices.Concat(head, []byte("}")), bytes.TrimSuffix(rest, []byte(channelsEnd))
	}
	if json.Unmarshal(data, &report) != nil || report == nil {
		return nil
	}
	if lines != nil {
		report.channelLines, report.channelFilter = lines, newKeyFilter(lines)
	}
	return report
}

// keyFilter is a Bloom filter of channel lines, with 16 bits for each. It spares most reports the cache misses of a search.
type keyFilter []uint64

var keySeed = maphash.MakeSeed()

// hashKey takes a line or its key.
func hashKey(line []byte) uint64 {
	key, _, _ := bytes.Cut(line, []byte(":"))
	return maphash.Bytes(keySeed, key)
}

func newKeyFilter(lines []byte) keyFilter {
	filter := make(keyFilter, 1+bytes.Count(lines, []byte("\n"))/4)
	for line := range bytes.Lines(lines) {
		word, mask := filter.locateHash(hashKey(line))
		*word |= mask
	}
	return filter
}

func (f keyFilter) locateHash(hash uint64) (word *uint64, mask uint64) {
	return &f[hash>>18%uint64(len(f))], 1<<(hash&63) | 1<<(hash>>6&63) | 1<<(hash>>12&63)
}

func (f keyFilter) mayContain(hash uint64) bool {
	word, mask := f.locateHash(hash)
	return *word&mask == mask
}

// ChannelSelection is a set of channel names. The nil selection has all.
type ChannelSelection struct {
	names []string
	// keys has the encodeChannelKey of each name, sorted.
	keys [][]byte
	// hashes has the hashKey of each.
	hashes []uint64
}

// NewChannelSelection returns a selection that serves any number of reports.
func NewChannelSelection(names ...string) *ChannelSelection {
	selection := &ChannelSelection{names: names}
	for _, name := range names {
		key := encodeChannelKey(name)
		selection.keys, selection.hashes = append(selection.keys, key), append(selection.hashes, hashKey(key))
	}
	slices.SortFunc(selection.keys, bytes.Compare)
	return selection
}

// CountChannels returns the number of channels in the report.
func (r *Report) CountChannels() int {
	if r.channelLines == nil {
		return len(r.Channels)
	}
	return bytes.Count(r.channelLines, []byte("\n")) + 1
}

// FindChannel returns the entry of one channel.
func (r *Report) FindChannel(name string) (_ Channel, isReported bool) {
	for _, channel := range r.SelectChannels(NewChannelSelection(name)) {
		return channel, true
	}
	return Channel{}, false
}

// SelectChannels yields the selected channels that the report has, in no order.
func (r *Report) SelectChannels(selection *ChannelSelection) iter.Seq2[string, Channel] {
	return func(yield func(string, Channel) bool) {
		switch {
		case r.channelLines != nil && selection != nil && !slices.ContainsFunc(selection.hashes, r.channelFilter.mayContain):
		case r.channelLines != nil:
			for line := range selectLines(r.channelLines, selection) {
				if name, channel, isValid := decodeChannelLine(line); isValid && !yield(name, channel) {
					return
				}
			}
		case selection == nil:
			for name, channel := range r.Channels {
				if !yield(name, channel) {
					return
				}
			}
		default:
			for _, name := range selection.names {
				if channel, isReported := r.Channels[name]; isReported && !yield(name, channel) {
					return
				}
			}
		}
	}
}

func decodeChannelLine(line []byte) (name string, channel Channel, isValid bool) {
	var entries map[string]Channel
	err := json.Unmarshal(slices.Concat([]byte("{"), bytes.TrimRight(line, ",\n"), []byte("}")), &entries)
	for name, channel := range entries {
		return name, channel, err == nil
	}
	return "", Channel{}, false
}

// selectLines takes no empty selection.
func selectLines(lines []byte, selection *ChannelSelection) iter.Seq[[]byte] {
	if selection == nil {
		return bytes.Lines(lines)
	}
	return func(yield func([]byte) bool) {
		keys := selection.keys
		for line := range bytes.Lines(skipLinesBefore(lines, keys[0])) {
			// The only key that can start the line is the last one that sorts before it.
			count, _ := slices.BinarySearchFunc(keys, line, bytes.Compare)
			if count > 0 && bytes.HasPrefix(line, keys[count-1]) && !yield(line) || count == len(keys) {
				return
			}
		}
	}
}

// skipLinesBefore returns the sorted lines from the first that is not below key.
func skipLinesBefore(lines, key []byte) []byte {
	// Both are offsets of lines, or the end.
	low, high := 0, len(lines)
	for low < high {
		start := low + bytes.LastIndexByte(lines[low:(low+high)/2], '\n') + 1
		if line, _, _ := bytes.Cut(lines[start:high], []byte("\n")); bytes.Compare(line, key) < 0 {
			low = min(high, start+len(line)+1)
		} else {
			high = start
		}
	}
	return lines[low:]
}
