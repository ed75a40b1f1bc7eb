package control

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"strings"

	"vaselka/internal/control/admin"
	"vaselka/internal/media"
	"vaselka/internal/partlog/replication"
)

// storedBatch is a value of the outbox: an origin's replication.EventBatch, the webhooks of outputs, or the list that an earlier release stored.
type storedBatch struct {
	replication.EventBatch
	Webhooks []admin.Event `json:"webhooks,omitempty"`
}

// UnmarshalJSON reads either form.
func (b *storedBatch) UnmarshalJSON(data []byte) error {
	if bytes.HasPrefix(data, []byte("[")) {
		return json.Unmarshal(data, &b.Webhooks)
	}
	type withoutMethods storedBatch
	return json.Unmarshal(data, (*withoutMethods)(b))
}

// listWebhooks returns the bodies for the batch that has the given key.
func (b storedBatch) listWebhooks(key string) []admin.Event {
	channelName, batchID, _ := strings.Cut(key, "/")
	for _, event := range b.Events {
		b.Webhooks = append(b.Webhooks, describeEvent(channelName, event, batchID))
	}
	return b.Webhooks
}

// describeEvent returns a webhook's body. batchID distinguishes the changes of the host's status that no record made.
func describeEvent(channelName string, event media.Event, batchID string) admin.Event {
	described := admin.Event{
		Type: event.Type, ChannelName: channelName, BroadcastID: event.BroadcastID.String(), Time: event.Time, SourceDelaySeconds: event.SourceDelay.Seconds(),
	}
	described.ID = described.BroadcastID + "." + event.Type
	switch {
	case event.Cue.ID != "":
		described.ID, described.Cue = described.ID+formatCueEventID(event), new(describeCue(event.Cue))
	case event.IsHostChange() && event.Position == (media.Position{}):
		described.ID += "." + batchID
	case event.IsHostChange():
		described.ID += "." + event.Position.String()
	}
	return described
}

func formatCueEventID(event media.Event) string {
	hash := sha256.Sum256(fmt.Append(nil, event.Type, event.Cue.Revision, event.Cue.StartDate.UnixMicro(), " ", event.Cue.ID))
	return fmt.Sprintf(".%x", hash[:8])
}
