package control

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"net/http"
	"slices"
	"strings"
	"time"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/status"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/control/admin"
	"vaselka/internal/media"
	"vaselka/internal/restream"
)

const maxOutputCount = 10

type outputsEntry = metadata.Entry[metadata.ChannelOutputs]

// No error quotes an ID, because a URL or a key may have been given in its place.
var errUnknownOutput = newError(http.StatusNotFound, "the channel has no output with that id")

func findOutput(outputs []metadata.Output, id string) int {
	return slices.IndexFunc(outputs, func(output metadata.Output) bool { return output.ID == id })
}

// readOutputs uses the cache while etcd is unavailable.
func (a *API) readOutputs(request *http.Request) (outputsEntry, error) {
	channel, err := a.findChannel(request)
	if err != nil {
		return outputsEntry{}, err
	}
	_ = waitUntilConfirmed(request.Context(), a.Outputs)
	if entry := a.Outputs.Cached(channel.Key); entry.Value.ChannelID == channel.Value.ID {
		return entry, nil
	}
	return outputsEntry{}, nil
}

func (a *API) listOutputs(request *http.Request, _ noBody) (admin.OutputList, error) {
	entry, err := a.readOutputs(request)
	list := admin.OutputList{Outputs: []admin.Output{}}
	for _, output := range entry.Value.Outputs {
		list.Outputs = append(list.Outputs, a.describeOutput(entry, output))
	}
	return list, err
}

func (a *API) getOutput(request *http.Request, _ noBody) (admin.Output, error) {
	entry, err := a.readOutputs(request)
	index := findOutput(entry.Value.Outputs, request.PathValue("id"))
	if index < 0 {
		return admin.Output{}, cmp.Or(err, error(errUnknownOutput))
	}
	return a.describeOutput(entry, entry.Value.Outputs[index]), nil
}

func (a *API) describeOutput(entry outputsEntry, output metadata.Output) admin.Output {
	described := admin.Output{ID: output.ID, Rung: output.Rung, CreatedAt: output.CreatedAt, Relay: entry.Value.Relay.Name}
	if target, err := restream.ParseTarget(output.URL); err == nil {
		described.URL = target.String()
	}
	described.Output = a.findOutputHealth(entry, output.ID)
	return described
}

func (a *API) findOutputHealth(entry outputsEntry, id string) status.Output {
	if report := a.findProcessReport(entry.Value.Relay); report != nil && a.needsRelay(entry) {
		if health, isReported := report.Outputs[status.FormatOutputKey(entry.Key, id)]; isReported {
			return health
		}
	}
	switch {
	case !a.needsRelay(entry) || !a.States.Cached(entry.Key).Value.IsLive():
		return status.Output{State: status.OutputIdle}
	case !slices.ContainsFunc(a.Directory.ListNodes(topology.RoleRelay), func(relay topology.Node) bool { return !relay.IsDraining }):
		return status.Output{State: status.OutputFailing, Error: "no relay is running"}
	}
	return status.Output{State: status.OutputConnecting}
}

func (a *API) validateOutput(output metadata.Output, others []metadata.Output) error {
	target, err := restream.ParseTarget(output.URL)
	if err == nil {
		err = a.OutputGuard.CheckTarget(target)
	}
	switch {
	case err != nil:
		return newError(http.StatusBadRequest, "%v", err)
	case !topology.IsValidLabel(output.ID):
		return newError(http.StatusBadRequest, `id must have 1 to 128 letters, digits, ".", "-" and "_"`)
	case output.Rung != "" && !media.IsValidRungName(output.Rung):
		return newError(http.StatusBadRequest, "rung must be the name of a rung, such as 720p")
	case slices.ContainsFunc(others, func(other metadata.Output) bool { return other.ID == output.ID || other.URL == output.URL }):
		return newError(http.StatusConflict, "the channel has an output with that id or url")
	case len(others) >= maxOutputCount:
		return newError(http.StatusBadRequest, "the channel has %d outputs, which is the limit", len(others))
	}
	return nil
}

// modifyOutputs passes modify a copy of the outputs of the request's channel.
func (a *API) modifyOutputs(request *http.Request, modify func([]metadata.Output) ([]metadata.Output, error)) (outputsEntry, error) {
	return a.modifyOutputsEntry(request, func(entry outputsEntry) (_ metadata.ChannelOutputs, err error) {
		entry.Value.Outputs, err = modify(slices.Clone(entry.Value.Outputs))
		return entry.Value, err
	})
}

// modifyOutputsEntry passes modify the entry of the request's channel, without the value of an earlier channel of its name.
func (a *API) modifyOutputsEntry(request *http.Request, modify func(outputsEntry) (metadata.ChannelOutputs, error)) (outputsEntry, error) {
	channel, err := a.findChannel(request)
	if err != nil {
		return outputsEntry{}, err
	}
	return a.Outputs.Update(request.Context(), channel.Key, func(entry outputsEntry) (metadata.ChannelOutputs, error) {
		if entry.Value.ChannelID != channel.Value.ID {
			// The entry may be that of a channel which has replaced this one meanwhile.
			if current, err := a.Channels.Get(request.Context(), channel.Key); err != nil || current.Value.ID != channel.Value.ID {
				return entry.Value, cmp.Or(err, newUnknownChannelError(channel.Key))
			}
			entry.Value = metadata.ChannelOutputs{ChannelID: channel.Value.ID}
		}
		return modify(entry)
	})
}

func (a *API) createOutput(request *http.Request, body admin.OutputRequest) (admin.Output, error) {
	request, cancel := withResponseDeadline(request)
	defer cancel()
	output := metadata.Output{
		ID: cmp.Or(body.ID, strings.ToLower(rand.Text()[:12])), URL: strings.TrimSpace(body.URL), Rung: body.Rung, CreatedAt: time.Now().UTC().Truncate(time.Second),
	}
	entry, err := a.modifyOutputs(request, func(outputs []metadata.Output) ([]metadata.Output, error) {
		return append(outputs, output), a.validateOutput(output, outputs)
	})
	return a.describeOutput(entry, output), err
}

func (a *API) updateOutput(request *http.Request, patch admin.OutputPatch) (admin.Output, error) {
	request, cancel := withResponseDeadline(request)
	defer cancel()
	var output metadata.Output
	entry, err := a.modifyOutputs(request, func(outputs []metadata.Output) ([]metadata.Output, error) {
		index := findOutput(outputs, request.PathValue("id"))
		if index < 0 {
			return nil, errUnknownOutput
		}
		output = outputs[index]
		output.URL, output.Rung = strings.TrimSpace(*cmp.Or(patch.URL, &output.URL)), *cmp.Or(patch.Rung, &output.Rung)
		outputs[index] = output
		return outputs, a.validateOutput(output, slices.Concat(outputs[:index], outputs[index+1:]))
	})
	if err != nil {
		return admin.Output{}, err
	}
	err = a.waitForRelays(request.Context(), entry, func(stopping metadata.StoppingOutput) bool { return stopping.ID == output.ID && stopping.IsMoved }, entry.Value.Relay.Name)
	described := a.describeOutput(entry, output)
	described.IsPending = admin.IsPending(err)
	return described, err
}

func (a *API) deleteOutput(request *http.Request) error {
	request, cancel := withResponseDeadline(request)
	defer cancel()
	id := request.PathValue("id")
	var previous outputsEntry
	entry, err := a.modifyOutputsEntry(request, func(entry outputsEntry) (metadata.ChannelOutputs, error) {
		previous = entry
		index := findOutput(entry.Value.Outputs, id)
		if index < 0 {
			return entry.Value, errUnknownOutput
		}
		entry.Value.Outputs = slices.Delete(slices.Clone(entry.Value.Outputs), index, index+1)
		if stopping := (metadata.StoppingOutput{ID: id, RelayName: entry.Value.Relay.Name}); stopping.RelayName != "" && !slices.Contains(entry.Value.Stopping, stopping) {
			entry.Value.Stopping = append(slices.Clone(entry.Value.Stopping), stopping)
		}
		return entry.Value, nil
	})
	if errors.Is(err, errUnknownOutput) {
		entry = previous // A repeated request learns whether it is still pending.
	} else if err != nil {
		return err
	}
	return cmp.Or(a.waitForRelays(request.Context(), entry, func(stopping metadata.StoppingOutput) bool { return stopping.ID == id }, ""), err)
}

// waitForRelays waits until entry has reached currentName, and the relays of the stopping outputs that isAwaited accepts.
func (a *API) waitForRelays(ctx context.Context, entry outputsEntry, isAwaited func(metadata.StoppingOutput) bool, currentName string) error {
	return a.waitForNodeCaches(ctx, entry.Revision, func(node admin.Node) bool {
		return node.Name == currentName ||
			slices.ContainsFunc(entry.Value.Stopping, func(stopping metadata.StoppingOutput) bool {
				return stopping.RelayName == node.Name && isAwaited(stopping)
			})
	})
}
