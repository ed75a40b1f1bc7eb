package etcdserver

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"
)

const (
	// membersPath is where etcd's Raft listener lists the members, with or without a quorum.
	membersPath         = "/members"
	clusterIDHeader     = "X-Etcd-Cluster-ID"
	proposedTokenHeader = "Vaselka-Proposed-Token"
	copyStateHeader     = "Vaselka-Copy-State"
	commitIndexHeader   = "Vaselka-Commit-Index"
	surveyTimeout       = time.Second
)

// The states of a waiting member's copy of its data. A member that has started no longer shows that it had a copy, so
// none starts before all have seen that all have one.
const (
	copyAbsent = iota
	copyFound
	copyAgreed
	// copyUnmarked is data of an earlier release, which is a copy if the member has been upgraded since.
	copyUnmarked
)

// memberAnswer is what one member's Raft address says about its data.
type memberAnswer struct {
	name string
	err  error
	// proposedToken is set until the member starts etcd, and clusterID from then on.
	proposedToken, clusterID string
	copyState                int64
	// commitIndex is that of the copy.
	commitIndex uint64
	// hasRun reports that the member's cluster has had a quorum.
	hasRun      bool
	memberCount int
	markedNames []string
	// clientURLs has those of the members that have run.
	clientURLs []string
}

// memberSurvey has the answer of every configured member, in name order.
type memberSurvey []memberAnswer

func (s memberSurvey) hasCluster() bool {
	return slices.ContainsFunc(s, func(answer memberAnswer) bool { return answer.hasRun })
}

func (s memberSurvey) hasOnlyCopies() bool {
	return !slices.ContainsFunc(s, func(answer memberAnswer) bool { return answer.copyState != copyFound && answer.copyState != copyAgreed })
}

// hasSeenMarker reports whether any member knows that the named one has run with a marker.
func (s memberSurvey) hasSeenMarker(name string) bool {
	return slices.ContainsFunc(s, func(answer memberAnswer) bool { return slices.Contains(answer.markedNames, name) })
}

// hasQuorumOfAnswers counts the member that asks too.
func (s memberSurvey) hasQuorumOfAnswers() bool {
	return len(slices.DeleteFunc(slices.Clone(s), func(answer memberAnswer) bool { return answer.err != nil })) > len(s)/2
}

// haveAllAgreed is asked by a member that has agreed. Another that has started since then has seen all agree.
func (s memberSurvey) haveAllAgreed() bool {
	return slices.ContainsFunc(s, func(answer memberAnswer) bool { return answer.clusterID != "" }) ||
		!slices.ContainsFunc(s, func(answer memberAnswer) bool { return answer.copyState != copyAgreed })
}

// isInNewestQuorum reports whether a member is in the smallest quorum that has the newest copies. The leader of that
// quorum needs all of its votes, and so has the newest log.
func (s memberSurvey) isInNewestQuorum(name string) bool {
	newestFirst := slices.SortedStableFunc(slices.Values(s), func(a, b memberAnswer) int { return cmp.Compare(b.commitIndex, a.commitIndex) })
	return slices.ContainsFunc(newestFirst[:len(s)/2+1], func(answer memberAnswer) bool { return answer.name == name })
}

// selectFoundingToken returns the token from which etcd derives the IDs of a new cluster and of its members, or the
// reason why the member ownName must wait. The token is the first member's, which starts last so that all can read it.
func (s memberSurvey) selectFoundingToken(ownName string) (string, error) {
	for _, answer := range s {
		if answer.err != nil {
			return "", fmt.Errorf("a new cluster needs all of --etcd-members, and %s, which may have data, does not answer: %w", answer.name, answer.err)
		}
		if answer.copyState != copyAbsent {
			return "", fmt.Errorf("%s has a copy of a cluster's data, and no member runs that cluster", answer.name)
		}
	}
	first := s[0]
	if first.proposedToken == "" {
		return "", fmt.Errorf("%s has started a cluster that never had a quorum; if this lasts, empty the data directories of all control nodes", first.name)
	}
	for _, answer := range s[1:] {
		if ownName == first.name && answer.clusterID == "" {
			return "", fmt.Errorf("%s has not started its member", answer.name)
		}
	}
	return first.proposedToken, nil
}

// findOtherQuorum returns a member of a cluster other than ownClusterID that has a quorum of its own members running.
func (s memberSurvey) findOtherQuorum(ownClusterID string) (_ memberAnswer, isFound bool) {
	memberCounts := map[string]int{}
	for _, answer := range s {
		if answer.hasRun && answer.clusterID != ownClusterID {
			if memberCounts[answer.clusterID]++; memberCounts[answer.clusterID] > answer.memberCount/2 {
				return answer, true
			}
		}
	}
	return memberAnswer{}, false
}

// surveyMembers asks each of members, which maps names to Raft addresses.
func surveyMembers(ctx context.Context, members map[string]string, tlsConfig *tls.Config) (survey memberSurvey) {
	peers := &http.Client{Timeout: surveyTimeout, Transport: &http.Transport{TLSClientConfig: tlsConfig, DisableKeepAlives: true}}
	for _, name := range slices.Sorted(maps.Keys(members)) {
		answer, err := askMember(ctx, members[name], peers)
		answer.name, answer.err = name, err
		survey = append(survey, answer)
	}
	return survey
}

func askMember(ctx context.Context, raftAddress string, peers *http.Client) (memberAnswer, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, raftScheme+raftAddress+membersPath, nil)
	if err != nil {
		return memberAnswer{}, err
	}
	response, err := peers.Do(request)
	if err != nil {
		return memberAnswer{}, err
	}
	defer response.Body.Close()
	// A member publishes its client URLs through Raft, before it serves any request.
	type listedMember struct {
		Name       string
		ClientURLs []string
	}
	var members []listedMember
	err = json.NewDecoder(response.Body).Decode(&members)
	copyState, _ := strconv.ParseInt(response.Header.Get(copyStateHeader), 10, 64) // etcd itself sends none.
	commitIndex, _ := strconv.ParseUint(response.Header.Get(commitIndexHeader), 10, 64)
	var markedNames, clientURLs []string
	for _, member := range members {
		clientURLs = append(clientURLs, member.ClientURLs...)
		if len(member.ClientURLs) > 0 && strings.HasSuffix(member.ClientURLs[0], "#"+markedFragment) {
			markedNames = append(markedNames, member.Name)
		}
	}
	return memberAnswer{
		proposedToken: response.Header.Get(proposedTokenHeader), clusterID: response.Header.Get(clusterIDHeader), copyState: copyState,
		memberCount: len(members), commitIndex: commitIndex, markedNames: markedNames,
		clientURLs: clientURLs, hasRun: len(clientURLs) > 0,
	}, err
}

// serveEmptyMemberList tells the other members that this one is waiting, until etcd takes over the address.
func (m *waitingMember) serveEmptyMemberList() (io.Closer, error) {
	listener, err := tls.Listen("tcp", m.config.RaftListen, m.tlsConfig)
	if err != nil {
		return nil, fmt.Errorf("listen for etcd members: %w", err)
	}
	mux := http.NewServeMux()
	mux.HandleFunc(membersPath, func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set(proposedTokenHeader, m.proposedToken)
		writer.Header().Set(copyStateHeader, strconv.FormatInt(m.copyState.Load(), 10))
		writer.Header().Set(commitIndexHeader, strconv.FormatUint(m.commitIndex, 10))
		fmt.Fprint(writer, "[]")
	})
	server := &http.Server{Handler: mux, ReadTimeout: surveyTimeout, ErrorLog: slog.NewLogLogger(m.config.Logger.Handler(), slog.LevelDebug)}
	server.SetKeepAlivesEnabled(false)
	go server.Serve(listener) //nolint:errcheck // It returns when the listener is closed.
	return listener, nil
}
