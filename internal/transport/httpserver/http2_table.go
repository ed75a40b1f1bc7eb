package httpserver

import (
	"net/http"
	"slices"
	"sync"
)

// The heads of parts and playlists repeat ten times a second, and as literals are a fortieth of the lowest rung. So their
// constant fields, the date and the name of Server-Timing enter the client's HPACK table. Each has a slot that is the same
// on all connections, which makes a connection's state a few counters instead of a map.

const (
	// The newest retainedEntryCount entries fit into the initial table if none is larger than maxEntrySize.
	maxEntrySize       = 128
	entryOverhead      = 32
	retainedEntryCount = 32
	firstDynamicIndex  = 62

	dateSlot, timingSlot, firstFieldSlot = 0, 1, 2
	slotCount                            = 16

	// These start the HPACK representations, and maxLiteralPrefix is the largest index that the last holds in one byte.
	indexedField, insertedField, maxLiteralPrefix = 0x80, 0x40, 0x0f
)

// slottedFields holds the fields of the slots from firstFieldSlot on.
var slottedFields struct {
	sync.Mutex
	fields []Field
}

// slottedField is a field with its slot, and the representation that inserts it.
type slottedField struct {
	slot      int
	insertion []byte
}

// NewFrequentHead is NewHead with status 200, for the responses that make up most of a connection. constantFields must
// come from a small, fixed set.
func NewFrequentHead(constantFields []Field, otherFields ...Field) *Head {
	head := NewHead(http.StatusOK, slices.Concat(constantFields, otherFields))
	slottedFields.Lock()
	defer slottedFields.Unlock()
	for _, field := range constantFields {
		if !slices.Contains(slottedFields.fields, field) {
			if len(field.Name)+len(field.Value)+entryOverhead > maxEntrySize || firstFieldSlot+len(slottedFields.fields) == slotCount {
				otherFields = append(slices.Clip(otherFields), field)
				continue
			}
			slottedFields.fields = append(slottedFields.fields, field)
		}
		head.slotted = append(head.slotted, slottedField{firstFieldSlot + slices.Index(slottedFields.fields, field), encodeInsertion(field)})
	}
	if len(otherFields) > 0 {
		head.http2Literals = encodeHTTP2Fields(otherFields...)
	}
	return head
}

// headerTable is what the server knows of a client's HPACK table.
type headerTable struct {
	// insertedAt holds the insertionCount after each slot's last insertion, or 0.
	insertedAt     [slotCount]uint32
	insertionCount uint32
	dateSecond     int64
	// isDisabled means that the client has asked for a smaller table, and isEmpty that it has been told that none is used.
	isDisabled, isEmpty bool
}

// appendHead appends all fields of a response but its length. timing is nil for a response without Server-Timing.
func (t *headerTable) appendHead(block []byte, head *Head, date *dateField, timing *timingField) []byte {
	if t.isDisabled && !t.isEmpty {
		block, t.isEmpty = append(block, disableDynamicTable), true
	}
	if t.isDisabled || head.slotted == nil {
		if block = append(append(block, head.http2Head...), date.http2Field...); timing != nil {
			block = append(append(block, http2TimingName...), timing.http2Value...)
		}
		return block
	}
	const statusOKIndex = 8
	block = append(block, indexedField|statusOKIndex)
	for _, field := range head.slotted {
		block = t.appendField(block, field)
	}
	if t.dateSecond != date.second {
		t.dateSecond, t.insertedAt[dateSlot] = date.second, 0
	}
	if block = t.appendField(append(block, head.http2Literals...), slottedField{dateSlot, date.insertion}); timing == nil {
		return block
	}
	if index := t.findIndex(timingSlot); index > 0 {
		block = append(block, maxLiteralPrefix, index-maxLiteralPrefix)
	} else {
		block = append(append(block, insertedField), http2TimingName[1:]...)
		t.recordInsertion(timingSlot)
	}
	return append(block, timing.http2Value...)
}

func (t *headerTable) appendField(block []byte, field slottedField) []byte {
	if index := t.findIndex(field.slot); index > 0 {
		return append(block, indexedField|index)
	}
	t.recordInsertion(field.slot)
	return append(block, field.insertion...)
}

// findIndex returns 0 if the client may lack the slot's entry.
func (t *headerTable) findIndex(slot int) byte {
	if age := t.insertionCount - t.insertedAt[slot]; t.insertedAt[slot] > 0 && age < retainedEntryCount {
		return firstDynamicIndex + byte(age)
	}
	return 0
}

func (t *headerTable) recordInsertion(slot int) {
	t.insertionCount++
	t.insertedAt[slot] = t.insertionCount
}
