package chaos

import (
	"context"
	"errors"
	"fmt"
	"time"

	"vaselka/internal/cluster/topology"
	"vaselka/internal/control/admin"
	"vaselka/internal/lab/check/history"
	"vaselka/internal/lab/experiment/scenario"
	"vaselka/internal/node/launcher"
	"vaselka/internal/transport/wait"
)

// adminActions holds the actions that consist of calls to the admin API. The first three last for the given
// duration, and the others outlast their fault.
var adminActions = map[scenario.Action]func(*injection, context.Context, time.Duration) error{
	scenario.ActionRecreateChannel: (*injection).recreateChannel,
	scenario.ActionRotateKey:       (*injection).rotateKey,
	scenario.ActionPostCues:        (*injection).postCues,
	scenario.ActionRevokeKey:       (*injection).revokeKey,
	scenario.ActionSellOut:         (*injection).sellOutDeal,
	scenario.ActionEndBroadcast:    (*injection).endBroadcast,
}

func (j *injection) runAdminAction(ctx context.Context) error {
	j.begin(ctx)
	return adminActions[j.fault.Action](j, ctx, j.fault.Duration)
}

// recreateChannel deletes the channel under its encoder, and after duration creates it again.
func (j *injection) recreateChannel(ctx context.Context, duration time.Duration) error {
	j.host.ExpectRefusal()
	err := j.Cluster.Admin.DeleteChannel(ctx, j.channel)
	if err != nil && !j.isOverlapping && !admin.IsPending(err) {
		return fmt.Errorf("delete channel %s: %w", j.channel, err)
	}
	j.waitWhileRevoked(ctx, duration, err == nil)
	key, err := j.Cluster.Admin.ProvisionChannel(ctx, j.channel, "")
	for err != nil && j.isOverlapping && ctx.Err() == nil { // etcd may be without a quorum.
		wait.Sleep(ctx, pollInterval)
		key, err = j.Cluster.Admin.ProvisionChannel(ctx, j.channel, "")
	}
	if err != nil {
		return fmt.Errorf("create channel %s: %w", j.channel, err)
	}
	j.restartWithKey(key)
	return nil
}

// rotateKey revokes the encoder's stream key, and gives it the new one after duration.
func (j *injection) rotateKey(ctx context.Context, duration time.Duration) error {
	j.host.ExpectRefusal()
	key, err := j.Cluster.Admin.CreateKey(ctx, j.channel, admin.CreateKeyRequest{RevokesOthers: true})
	if err != nil && !key.IsPending {
		return fmt.Errorf("rotate the key of channel %s: %w", j.channel, err)
	}
	j.waitWhileRevoked(ctx, duration, !key.IsPending)
	j.restartWithKey(key)
	return nil
}

// waitWhileRevoked sleeps for duration. If the API has confirmed the revocation, the history says so.
func (j *injection) waitWhileRevoked(ctx context.Context, duration time.Duration, isConfirmed bool) {
	j.Logger.Info("revocation answered", "channel", j.channel, "is_confirmed", isConfirmed)
	if isConfirmed {
		j.Recorder.Record(history.Event{Revocation: &history.Revocation{Channel: j.channel, Duration: duration}})
	}
	wait.Sleep(ctx, duration)
}

func (j *injection) restartWithKey(key admin.IssuedKey) {
	config := j.host.Config()
	config.StreamKey = key.StreamKey
	j.host.RestartSession(config)
}

// postCues posts a cue, two bids for it and a caption each second, and records those that the API acknowledges.
func (j *injection) postCues(ctx context.Context, duration time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, duration)
	defer cancel()
	for number := 0; ctx.Err() == nil; number++ {
		if id := fmt.Sprintf("fault-%d-%d", j.id, number); j.postCue(ctx, admin.CreateCueRequest{ID: id}) == nil { // A refusal promises nothing.
			j.postBidsAndCaption(ctx, id)
		}
		wait.Sleep(ctx, time.Second)
	}
	return nil
}

func (j *injection) postBidsAndCaption(ctx context.Context, cueID string) {
	for _, price := range []string{"$20", "$21"} {
		if cue, err := j.Cluster.Admin.UpdateCue(ctx, j.channel, cueID, admin.CueAttributes{"price": price}); err == nil {
			j.Recorder.Record(history.Event{Cue: &history.Cue{Channel: j.channel, ID: cueID, Revision: cue.Revision, Price: price}})
		}
	}
	if _, err := j.Cluster.Admin.CreateCaption(ctx, j.channel, admin.CreateCaptionRequest{Text: cueID}); err == nil {
		j.Recorder.Record(history.Event{Caption: &history.Caption{Channel: j.channel, Text: cueID}})
	}
}

func (j *injection) postCue(ctx context.Context, request admin.CreateCueRequest) error {
	requestTime := history.Now()
	_, err := j.Cluster.Admin.CreateCue(ctx, j.channel, request)
	if err == nil {
		j.Recorder.Record(history.Event{Cue: &history.Cue{Channel: j.channel, ID: request.ID, RequestTime: requestTime}})
	}
	return err
}

// restoreCluster follows the documented recovery from the loss of etcd: it erases every disk, and restores a backup
// from before the first fault.
func (j *injection) restoreCluster(ctx context.Context) error {
	j.begin(ctx)
	err := forEachNode(j.nodes, func(node *launcher.Node) error {
		node.Kill()
		erase := func() error { return clearDirectory(node.DataDirectory) }
		if auditor := j.auditors[node.Name]; auditor != nil {
			return auditor.DamageFiles(erase)
		}
		if node.Role == topology.RoleControl {
			return erase()
		}
		return nil
	})
	j.waitForDuration(ctx)
	if err := errors.Join(err, restartNodes(ctx, j.nodes)); err != nil {
		return err
	}
	_, err = j.Cluster.Admin.RestoreBackup(ctx, j.backup)
	return err
}
