package etcdserver

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"golang.org/x/time/rate"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/pki"
	"vaselka/internal/transport/wait"
)

const (
	joinRetryDelay      = 100 * time.Millisecond
	maxJoinAttemptCount = 20
	// learnerStartTimeout is how long a joining member waits for another one to start, before it removes that one.
	learnerStartTimeout = 5 * time.Second
)

// startOrJoin repeats a failed join. etcd refuses to start with a list of members that has changed meanwhile, which
// happens when two members replace themselves at once.
func startOrJoin(ctx context.Context, config Config, client *metadata.Client) (*embed.Etcd, error) {
	for attempt := 1; ; attempt++ {
		prepared, err := prepareStart(ctx, config, client)
		if err != nil {
			return nil, err
		}
		server, err := Start(prepared)
		if err == nil && prepared.isJoining && uint64(server.Server.MemberID()) != prepared.memberID {
			server, err = nil, discardMember(server, prepared)
		}
		if err == nil || !prepared.isJoining || attempt == maxJoinAttemptCount || !wait.Sleep(ctx, joinRetryDelay) {
			return server, err
		}
		config.Logger.Warn("joining the etcd cluster failed; trying again", "attempt", attempt, "error", err)
	}
}

// waitUntilVoting reports whether the member has caught up and has a vote before ctx ends. It promotes a learner.
func waitUntilVoting(ctx context.Context, server *embed.Etcd, client *metadata.Client, logger *slog.Logger) bool {
	select {
	case <-server.Server.ReadyNotify():
	case <-ctx.Done():
		return false
	}
	failureLog := rate.Sometimes{Interval: 10 * time.Second}
	for id := server.Server.MemberID(); ; {
		if isVoter(server.Server) {
			return true
		}
		if err := client.PromoteMember(ctx, uint64(id)); err != nil {
			failureLog.Do(func() { logger.Warn("this etcd member has no vote yet", "error", err) })
		}
		if !wait.Sleep(ctx, joinRetryDelay) {
			return false
		}
	}
}

// discardMember stops a joining member that has taken a predecessor's ID, and deletes the data that it has just created.
// etcd reads the ID from any peer's member list, which is old if that peer is itself replaying the log.
func discardMember(server *embed.Etcd, config Config) error {
	err := fmt.Errorf("a peer assigned the member ID %s, expected %x", server.Server.MemberID(), config.memberID)
	server.Server.HardStop() // Close would wait for the member to become ready.
	server.Close()
	return errors.Join(err, os.RemoveAll(filepath.Join(config.DataDirectory, "member")))
}

// prepareStart waits until a member can start safely, and returns the configuration to start it with.
//
// An empty directory means either a new cluster or a lost disk. In the second case the member has forgotten its
// votes and log, and under its old identity it could elect a leader that lacks committed writes. So it founds a
// cluster only when every member has answered that it has no data, and otherwise joins the existing one as a new member.
//
// A copy of the data may have forgotten them too. It is used only if every member has a copy, as after a move of the cluster.
func prepareStart(ctx context.Context, config Config, client *metadata.Client) (Config, error) {
	hasData := hasData(config.DataDirectory)
	if !hasData && len(config.Members) == 1 {
		if err := checkIsAlone(ctx, config, client); err != nil {
			return config, err
		}
	}
	copyState, err := readCopyState(config.DataDirectory)
	if err != nil || len(config.Members) == 1 || hasData && copyState == copyAbsent {
		config.clusterToken = rand.Text()
		return config, err
	}
	member := &waitingMember{config: config, client: client}
	if member.tlsConfig, err = pki.LoadNodeConfig(config.Certificate); err != nil {
		return config, err
	}
	if hasData {
		member.copyState.Store(copyState)
		member.commitIndex, _ = readCommitIndex(config.DataDirectory) // A damaged copy counts as the oldest.
	} else if member.proposedToken, err = loadOrCreateToken(config.DataDirectory); err != nil {
		return config, err
	}
	server, err := member.serveEmptyMemberList()
	if err != nil {
		return config, err
	}
	defer server.Close()
	for loggedAt := time.Now(); ; {
		prepared, err := member.tryPreparation(ctx)
		if err == nil {
			return prepared, nil
		}
		if time.Since(loggedAt) > 10*time.Second {
			if loggedAt = time.Now(); member.copyState.Load() == copyUnmarked {
				config.Logger.Warn("this etcd member is waiting for the others", "error", err)
			} else if hasData {
				config.Logger.Warn("this etcd member's data is a copy, so it is waiting for the others; write \"current\" into the marker if no newer version of the data has ever run",
					"marker", getMarkerPath(config.DataDirectory), "error", err)
			} else {
				config.Logger.Warn("this etcd member has no data, and is waiting for the others", "error", err)
			}
		}
		if !wait.Sleep(ctx, joinRetryDelay) {
			return config, ctx.Err()
		}
	}
}

func hasData(dataDirectory string) bool {
	return wal.Exist(filepath.Join(dataDirectory, "member", "wal"))
}

// waitingMember is a member that has no data, or a copy.
type waitingMember struct {
	config        Config
	client        *metadata.Client
	tlsConfig     *tls.Config
	proposedToken string
	copyState     atomic.Int64
	commitIndex   uint64
	// isInNewestQuorum is set with copyAgreed.
	isInNewestQuorum bool
	// blockedAt is when another learner first kept this member from joining.
	blockedAt time.Time
}

// tryPreparation returns the configuration to start with, or the reason to wait.
func (m *waitingMember) tryPreparation(ctx context.Context) (config Config, err error) {
	config = m.config
	survey := surveyMembers(ctx, config.Members, m.tlsConfig)
	switch state := m.copyState.Load(); {
	case state == copyUnmarked && survey.hasSeenMarker(config.Name):
		m.copyState.Store(copyFound)
		return config, errors.New("the data is from before this member's upgrade")
	case state == copyUnmarked && survey.hasQuorumOfAnswers():
		return config, nil
	case state == copyUnmarked:
		return config, errors.New("fewer than a quorum of --etcd-members answer")
	case state == copyAgreed && survey.haveAllAgreed():
		if !m.isInNewestQuorum {
			if _, err := metadata.NewRoster(m.client).Get(ctx, config.Name); err != nil {
				return config, fmt.Errorf("the members with newer copies have not elected a leader: %w", err)
			}
		}
		config.Logger.Warn("the data of every etcd member is a copy; changes that were made after the copies are lost")
		return config, nil
	case survey.hasOnlyCopies():
		m.isInNewestQuorum = survey.isInNewestQuorum(config.Name)
		m.copyState.Store(copyAgreed)
		return config, errors.New("the other members have not yet agreed to start from their copies")
	case !survey.hasCluster():
		config.clusterToken, err = survey.selectFoundingToken(config.Name)
		return config, err
	}
	raftURLs := map[string]string{}
	for name, address := range config.Members {
		raftURLs[name] = raftScheme + address
	}
	members, err := m.client.ReplaceMember(ctx, config.Name, raftURLs)
	if errors.Is(err, rpctypes.ErrGRPCTooManyLearners) {
		if m.blockedAt = cmp.Or(m.blockedAt, time.Now()); time.Since(m.blockedAt) > learnerStartTimeout {
			m.blockedAt = time.Time{}
			err = errors.Join(err, m.client.RemoveStoppedLearner(ctx, func(raftURL string) bool { return isMemberRunning(ctx, raftURL, m.tlsConfig) }))
		}
	}
	if err != nil {
		return config, err
	}
	config.Logger.Info("joining the existing etcd cluster as a new member")
	if m.copyState.Load() != copyAbsent {
		err = archiveCopy(config.DataDirectory)
	}
	return config.withMembers(members), err
}

// loadOrCreateToken returns the cluster token that this member proposes. It survives a restart, because other members
// may have started with it.
func loadOrCreateToken(dataDirectory string) (string, error) {
	path := filepath.Join(dataDirectory, "member", "proposed-token")
	if token, _ := os.ReadFile(path); len(token) > 0 {
		return string(token), nil
	}
	token := rand.Text()
	return token, cmp.Or(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, []byte(token), 0o600))
}

// withMembers returns the configuration that joins a running cluster, whose member list etcd requires it to match.
func (c Config) withMembers(members []*etcdserverpb.Member) Config {
	ownAddress := c.Members[c.Name]
	c.isJoining, c.Members = true, map[string]string{c.Name: ownAddress}
	for _, member := range members {
		if address := strings.TrimPrefix(member.PeerURLs[0], raftScheme); address != ownAddress {
			c.Members[cmp.Or(member.Name, fmt.Sprintf("%x", member.ID))] = address
		} else {
			c.memberID = member.ID
		}
	}
	return c
}
