package chaos

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/url"
	"syscall"
	"time"

	"vaselka/internal/cluster/topology"
	"vaselka/internal/lab/check/minimalclient"
	"vaselka/internal/lab/experiment/scenario"
	"vaselka/internal/lab/load/encoder"
	"vaselka/internal/node/launcher"
	"vaselka/internal/transport/wait"
)

const (
	// maxSuccessorDelay is about the duration of a takeover on one machine.
	maxSuccessorDelay = 25 * time.Millisecond
	// maxRetrievalOutage is the longest outage after which enough of the window remains to fetch advertised names.
	maxRetrievalOutage = 3 * time.Second
)

// killNodes kills the targets, with or without their page cache, and starts them again with the fault's disk state.
func (j *injection) killNodes(ctx context.Context) error {
	if err := j.saveOldDisks(ctx); err != nil {
		return err
	}

	retrievals := j.listRetrievals(ctx)
	successorDelay := drawDuration(j.random, 0, maxSuccessorDelay)
	j.begin(ctx)
	err := forEachNode(j.nodes, func(node *launcher.Node) error {
		if node == j.successor {
			time.Sleep(successorDelay)
		}
		return j.killNode(node)
	})
	if err != nil {
		return err
	}
	if err := j.damageDisks(); err != nil {
		return err
	}
	j.waitForDuration(ctx)
	if err := restartNodes(ctx, j.nodes); err != nil {
		return err
	}
	for _, retrieval := range retrievals {
		j.background.Go(func() { retrieval.Run(ctx) })
	}
	return nil
}

func (j *injection) killNode(node *launcher.Node) error {
	if hasExited(node) {
		return fmt.Errorf("%s had exited by itself; see %s", node.Name, node.LogPath)
	}
	disk := j.disks[node.Name]
	if j.fault.Action != scenario.ActionPowerLoss || disk == nil {
		node.Kill()
		return nil
	}
	// The process must not react to the errors of its disk, which a real power loss never shows it.
	if err := node.Signal(syscall.SIGSTOP); err != nil {
		return err
	}
	cutPower := func() error {
		err := disk.cutPower()
		node.Kill()
		return errors.Join(err, disk.remount())
	}
	if auditor := j.auditors[node.Name]; auditor != nil {
		return auditor.CutPower(cutPower)
	}
	return cutPower()
}

// listRetrievals notes what each edge advertises, so that it can be fetched once origins have lost their memory.
func (j *injection) listRetrievals(ctx context.Context) []*minimalclient.Retrieval {
	originCount := len(filterRole(j.nodes, topology.RoleOrigin))
	isCovered := originCount == 1 || len(j.nodes) == len(j.Cluster.Nodes)
	if !isCovered || j.isOverlapping || j.fault.Duration > maxRetrievalOutage {
		return nil
	}
	var retrievals []*minimalclient.Retrieval
	for index, edge := range j.Cluster.ListNodes(topology.RoleEdge) {
		rung := encoder.GetLadder()[(j.id+index)%encoder.RungCount].Name
		if j.host.Config().Protocol != encoder.ProtocolNative {
			rung = encoder.GetLadder()[encoder.FFmpegRungIndex].Name
		}
		playlistURL := &url.URL{Scheme: "http", Host: edge.Address("http"), Path: "/live/" + j.channel + "/" + rung + ".m3u8"}
		retrievals = append(retrievals, minimalclient.NewRetrieval(ctx, playlistURL, j.Recorder))
	}
	return retrievals
}

func (j *injection) pauseNodes(ctx context.Context) error {
	j.begin(ctx)
	err := signalNodes(j.nodes, syscall.SIGSTOP)
	j.waitForDuration(ctx)
	return errors.Join(err, signalNodes(j.nodes, syscall.SIGCONT))
}

// throttleNodes withholds nine tenths of the targets' CPU time, in pauses whose length and phase differ between nodes.
func (j *injection) throttleNodes(ctx context.Context) error {
	const minPause, maxPause = 50 * time.Millisecond, 700 * time.Millisecond
	seed := j.random.Uint64()
	j.begin(ctx)
	ctx, cancel := context.WithTimeout(ctx, j.fault.Duration)
	defer cancel()
	return forEachNode(j.nodes, func(node *launcher.Node) (err error) {
		random := rand.New(rand.NewPCG(seed, uint64(j.nodeNumbers[node.Name])))
		for err == nil && ctx.Err() == nil {
			pause := drawDuration(random, minPause, maxPause)
			err = node.Signal(syscall.SIGSTOP)
			wait.Sleep(ctx, pause)
			err = errors.Join(err, node.Signal(syscall.SIGCONT))
			wait.Sleep(ctx, pause/9)
		}
		return err
	})
}

// drainNodes is a rolling restart: each target is drained and started again once the previous one is healthy.
func (j *injection) drainNodes(ctx context.Context) error {
	j.begin(ctx)
	for _, node := range j.nodes {
		j.Logger.Info("draining node", "node", node.Name)
		if err := node.Drain(ctx); err != nil {
			return err
		}
		if err := restartNodes(ctx, []*launcher.Node{node}); err != nil {
			return err
		}
		j.waitForDuration(ctx)
	}
	return nil
}

func signalNodes(nodes []*launcher.Node, signal syscall.Signal) error {
	return forEachNode(nodes, func(node *launcher.Node) error {
		if err := node.Signal(signal); err != nil {
			return fmt.Errorf("send %v to %s, whose log is %s: %w", signal, node.Name, node.LogPath, err)
		}
		return nil
	})
}

func restartNodes(ctx context.Context, nodes []*launcher.Node) error {
	if err := forEachNode(nodes, (*launcher.Node).Start); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	return waitUntilHealthy(ctx, nodes)
}

func hasExited(node *launcher.Node) bool {
	select {
	case <-node.Exited():
		return true
	default:
		return false
	}
}
