package metadata

import "time"

const outputsTableName = "outputs"

// Outputs has the targets of restreaming, keyed by channel name. Its URLs have the keys of other platforms, so only control nodes
// and each channel's relay may read them, and no backup has it.
type Outputs = Table[ChannelOutputs]

// NewOutputs returns the table of outputs.
func NewOutputs(client *Client) *Outputs { return NewTable[ChannelOutputs](client, outputsTableName) }

// ChannelOutputs holds the outputs of one channel.
type ChannelOutputs struct {
	// ChannelID keeps a later channel of the same name from having them.
	ChannelID uint64   `json:"channel_id,string"`
	Outputs   []Output `json:"outputs"`
	// Relay is the process that sends all of them. It is zero while the channel has no broadcast.
	Relay Process `json:"relay,omitzero"`
	// Stopping has the deleted and the moved outputs whose earlier relays may still send them.
	Stopping []StoppingOutput `json:"stopping,omitempty"`
}

// StoppingOutput names a deleted or moved output, and the relay that had it.
type StoppingOutput struct {
	ID        string `json:"id"`
	RelayName string `json:"relay"`
	// IsMoved reports that the output has a new relay, so that RelayName stops it even without etcd.
	IsMoved bool `json:"moved,omitempty"`
}

// Process identifies one run of a node.
type Process struct {
	Name   string `json:"name"`
	BootID uint64 `json:"boot_id,string"`
}

// Output is one target.
type Output struct {
	ID  string `json:"id"`
	URL string `json:"url"`
	// Rung is empty for the highest.
	Rung      string    `json:"rung,omitempty"`
	CreatedAt time.Time `json:"created_at"`
	// AnnouncedEvent is the type of the newest webhook, or empty.
	AnnouncedEvent string `json:"announced_event,omitempty"`
}
