package control

import (
	"sync"
	"time"

	"vaselka/internal/cluster/metadata"
)

// deletedLabelRetention is how long the last events of a deleted channel still get its labels.
const deletedLabelRetention = time.Hour

// labelIndex has the labels of each channel that has any, by its ID.
type labelIndex struct {
	labels sync.Map
}

func (i *labelIndex) applyChange(change metadata.Change[metadata.Channel]) {
	if current := change.Current.Value; len(current.Settings.Labels) > 0 {
		i.labels.Store(current.ID, &current.Settings.Labels)
	} else {
		i.labels.Delete(current.ID)
	}
	if deletedID := change.Previous.Value.ID; deletedID != change.Current.Value.ID {
		if labels, isFound := i.labels.Load(deletedID); isFound {
			time.AfterFunc(deletedLabelRetention, func() { i.labels.CompareAndDelete(deletedID, labels) })
		}
	}
}

func (i *labelIndex) findLabels(channelID uint64) metadata.Labels {
	if labels, isFound := i.labels.Load(channelID); isFound {
		return *labels.(*metadata.Labels)
	}
	return nil
}
