package control

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/metadata/metadatatest"
	"vaselka/internal/cluster/status"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/control/admin"
	"vaselka/internal/delivery/token"
	"vaselka/internal/media"
	"vaselka/internal/origin"
	"vaselka/internal/origin/packager"
	"vaselka/internal/partlog"
	"vaselka/internal/partlog/replication"
	"vaselka/internal/transport/memnet"
	"vaselka/internal/transport/wire"
)

const testToken = "admin-token-for-tests"

var testLadder = media.Ladder{{Name: "240p"}}

// fixture is an API on a real etcd. It stands in for the origins.
type fixture struct {
	t *testing.T
	*API
	*origin.CueClient
	etcd    *metadatatest.Etcd
	client  *admin.Client
	reports map[string]*status.Report
	// writerErrors answers the next commands, and cues collects those that succeed.
	writerErrors  []error
	revocationErr error
	cues          []media.Cue
	// isWriterCutOff keeps the writer's commits from etcd.
	isWriterCutOff bool
}

func newFixture(t *testing.T) *fixture {
	return newFixtureWithEtcd(t, metadatatest.StartEtcdInMemory(t))
}

func newFixtureWithEtcd(t *testing.T, server *metadatatest.Etcd) *fixture {
	f := &fixture{t: t, CueClient: origin.NewCueClient(wire.Dialer{}), etcd: server, reports: map[string]*status.Report{}}
	etcd := f.etcd.NewClient(t)
	f.API = NewAPI(Config{
		AdminToken: testToken, ScopedTokens: NewScopedTokens(etcd), Directory: metadata.NewDirectory(etcd), Channels: metadata.NewChannels(etcd),
		States: replication.NewStates(etcd), Roster: metadata.NewRoster(etcd), DefragmentEtcd: etcd.Defragment,
		Pathways: metadata.NewPathways(etcd), Outputs: metadata.NewOutputs(etcd), DrainedRegions: metadata.NewDrainedRegions(etcd),
		RevokedCertificates: metadata.NewRevokedCertificates(etcd), Writers: f, UsedCueIDs: origin.NewUsedCueIDs(etcd), Logger: slog.New(slog.DiscardHandler),
		GetReport: func(name string) *status.Report { return f.reports[name] },
		HasExited: func(string, uint64) bool { return false },
	})
	f.StartServing()
	for _, run := range []func(context.Context){f.Directory.Run, f.Roster.Run, f.Channels.Run, f.States.Run, f.ScopedTokens.Run, f.UsedCueIDs.Run, f.Pathways.Run, f.Outputs.Run, f.DrainedRegions.Run, f.RevokedCertificates.Run} {
		metadatatest.RunInBackground(t, run)
	}
	f.client = newAdminClient(memnet.StartHTTPServer(t, f).URL)
	return f
}

func newAdminClient(urls ...string) *admin.Client {
	client := admin.NewClient(testToken, urls...)
	memnet.AttachHTTPClient(client.HTTPClient)
	return client
}

func (f *fixture) SendCueRequest(ctx context.Context, _ topology.Node, request origin.CueRequest) (answer origin.CueAnswer, err error) {
	if len(f.writerErrors) > 0 {
		err, f.writerErrors = f.writerErrors[0], f.writerErrors[1:]
		return answer, err
	}
	f.cues = append(f.cues, request.Command.Cue)
	answer = origin.CueAnswer{Cues: []media.Cue{request.Command.Cue}, EventPosition: media.Position{Sequence: uint64(len(f.cues))}}
	return answer, f.recordCommit(ctx, func(state *partlog.State) { state.EventPosition = answer.EventPosition })
}

func (f *fixture) EndBroadcast(ctx context.Context, _ topology.Node, _ string, _ media.TimelineID) error {
	return f.recordCommit(ctx, func(state *partlog.State) { state.ID++ }) // The host has reconnected at once.
}

func (f *fixture) recordCommit(ctx context.Context, change func(*partlog.State)) error {
	if f.isWriterCutOff {
		return nil
	}
	_, err := f.States.Update(ctx, "shop", func(entry stateEntry) (partlog.State, error) {
		change(&entry.Value)
		return entry.Value, nil
	})
	return err
}

func (f *fixture) ApplyRevocations(context.Context, topology.Node, string) error {
	return f.revocationErr
}

func waitUntil(t *testing.T, condition func() bool) {
	t.Helper()
	require.Eventually(t, condition, 20*time.Second, 5*time.Millisecond)
}

func (f *fixture) registerNode(t *testing.T, name string, role topology.Role) {
	metadatatest.RunInBackground(t, metadata.NewRegistration(f.etcd.NewClient(t), topology.Node{Name: name, Role: role}).Run)
	waitUntil(t, func() bool {
		_, isListed := f.Directory.FindNode(name)
		return isListed
	})
}

func (f *fixture) writeState(t *testing.T, state partlog.State) {
	entry, err := f.States.Update(t.Context(), "shop", func(stateEntry) (partlog.State, error) { return state, nil })
	require.NoError(t, err)
	waitUntil(t, func() bool { return f.States.Cached("shop").Revision == entry.Revision })
}

// startBroadcast creates the channel "shop" with origin-1 as its writer and origin-2 as a store that is gone.
func (f *fixture) startBroadcast(t *testing.T) {
	f.registerNode(t, "origin-1", topology.RoleOrigin)
	_, err := f.client.ProvisionChannel(t.Context(), "shop", "")
	require.NoError(t, err)
	waitUntil(t, func() bool { return f.Channels.Cached("shop").Exists() })
	members := []partlog.Member{{Name: "origin-1"}, {Name: "origin-2", BootID: 2}}
	f.writeState(t, partlog.State{
		ChannelID:  f.Channels.Cached("shop").Value.ID,
		Membership: partlog.Membership{Members: members},
		Broadcast:  partlog.Broadcast{Ladder: testLadder, Phase: partlog.PhaseLive},
	})
}

func (f *fixture) sendRequest(pattern, authorization, body string) *httptest.ResponseRecorder {
	method, path, _ := strings.Cut(pattern, " ")
	request := httptest.NewRequest(method, path, strings.NewReader(body))
	request.Header.Set("Authorization", authorization)
	response := httptest.NewRecorder()
	f.ServeHTTP(response, request)
	return response
}

func assertStatus(t *testing.T, expected int, err error) {
	t.Helper()
	refusal, isRefusal := errors.AsType[*admin.Error](err)
	require.True(t, isRefusal, "error is %v", err)
	assert.Equal(t, expected, refusal.StatusCode, refusal.Message)
}

func TestEveryRouteRequiresTheToken(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		f := newFixture(t)
		for _, route := range f.listRoutes() {
			for _, authorization := range []string{"", "Bearer ", "Bearer " + testToken + "x", "Basic " + testToken, testToken} {
				assert.Equal(t, http.StatusUnauthorized, f.sendRequest(route.pattern, authorization, "").Code, "%s with %q", route.pattern, authorization)
			}
		}
		assert.Equal(t, http.StatusOK, f.sendRequest("GET /v1/nodes", "bearer "+testToken, "").Code)
	})
}

func TestBadRequestsGetJSONErrorsThatNameTheCause(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		f := newFixture(t)
		require.NoError(t, f.Channels.MarkPopulated(t.Context()))
		for _, test := range []struct {
			pattern, body string
			statusCode    int
			message       string
		}{
			{"POST /v1/channels", `{"name":"../x"}`, 400, `channel name "../x"`},
			{"POST /v1/channels", ``, 400, `channel name ""`},
			{"POST /v1/channels", `{"title":"a"}`, 400, `unknown field "title"`},
			{"POST /v1/channels", `{"name":7}`, 400, `name has a JSON number, expected a string`},
			{"POST /v1/channels", `["a"]`, 400, `the top level has a JSON array, expected an object`},
			{"POST /v1/channels/a/cues", `{"id":"x","title":"a"}`, 400, `unknown field "title"; the top-level fields are ["id" "start_date" "attributes"]`},
			{"POST /v1/channels/a/cues", `{"id":"x","start_date":"18:15"}`, 400, `start_date is "18:15", expected an RFC 3339 date`},
			{"POST /v1/channels/a/cues", `{"id":"x","attributes":{"duration":30}}`, 400, `attributes has a JSON number, expected a string`},
			{"POST /v1/channels/a/cues", `{"id":"x","attributes":{"duration":"-5"}}`, 400, `duration is "-5"`},
			{"POST /v1/channels/a/cues", `{"id":"x","attributes":{"end_reason":"a"}}`, 400, `"END-REASON" is reserved`},
			{"PATCH /v1/channels/a/cues/x", `{"attributes":{"duration":"soon"}}`, 400, `duration is "soon"`},
			{"DELETE /v1/channels/a/cues/x?reason=late", ``, 400, `reason is "late"`},
			{"POST /v1/channels", `{"name":"a"} {}`, 400, `data after`},
			{"POST /v1/channels", `{"name":"a"}}`, 400, `data after`},
			{"POST /v1/channels", `{"name":"a"}] x`, 400, `data after`},
			{"POST /v1/channels", "\uFEFF" + `{"name":"A"}` + "\r\n", 400, `channel name "A"`},
			{"GET /v1/channels?limit=0", ``, 400, `limit is "0"`},
			{"GET /v1/channels?live=maybe", ``, 400, `live is "maybe"`},
			{"GET /v1/channels?page=2", ``, 400, `"page" is unknown`},
			{"PATCH /v1/channels/a", `{"public":false}`, 409, `--playback-key-file`},
			{"POST /v1/admin-tokens", `{"name":"a","scopes":["cue"]}`, 400, `scopes is ["cue"]`},
			{"POST /v1/channels", `{"name":"a","stream_key":"short"}`, 400, `stream_key has 5 characters`},
			{"POST /v1/channels", `{"name":"` + strings.Repeat("a", maxRequestSize) + `"}`, 413, `more than 65536 bytes`},
			{"GET /v1/channels/a", ``, 404, `channel "a" does not exist`},
			{"DELETE /v1/channels/a", ``, 404, `channel "a" does not exist`},
			{"POST /v1/channels/a/keys", ``, 404, `channel "a" does not exist`},
			{"POST /v1/channels/a/end", ``, 404, `channel "a" does not exist`},
			{"POST /v1/channels/a/cues", `{}`, 400, `cue ID has 0 bytes`},
			{"POST /v1/channels/a/cues", `{"id":"x","attributes":{"a\"b":""}}`, 400, `attribute name "A\"B"`},
			{"POST /v1/channels/a/tokens", `{"lifetime_seconds":-1}`, 400, `lifetime_seconds is -1`},
			{"POST /v1/channels/a/tokens", ``, 409, `--playback-key-file`},
			{"POST /v1/restore", `{"version":4}`, 400, `version 4`},
			{"POST /v1/restore", `{"version":1,"channels":{"a":{"id":"1"},"b":{"id":"2","stream_keys":[{"sha256":"ab"}]}}}`, 400, `sha256 "ab"`},
			{"PUT /v1/channels", ``, 405, `expected GET, POST`},
			{"GET /v1/channel", ``, 404, `path "/v1/channel"`},
		} {
			response := f.sendRequest(test.pattern, "Bearer "+testToken, test.body)
			var refusal admin.Error
			require.NoError(t, json.Unmarshal(response.Body.Bytes(), &refusal), test.pattern)
			assert.Equal(t, test.statusCode, response.Code, test.message)
			assert.Contains(t, refusal.Message, test.message)
		}
		assert.JSONEq(t, `{"channels":[]}`, f.sendRequest("GET /v1/channels", "Bearer "+testToken, "").Body.String(), "refusals change nothing")
	})
}

func TestStreamKeyLifecycle(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		f, ctx := newFixture(t), t.Context()
		isAccepted := func(key admin.IssuedKey) bool {
			entry, err := f.Channels.Get(ctx, "shop")
			require.NoError(t, err)
			return entry.Value.AcceptsStreamKey(key.StreamKey)
		}
		first, err := f.client.CreateChannel(ctx, admin.CreateChannelRequest{Name: "shop"})
		require.NoError(t, err)
		_, err = f.client.CreateChannel(ctx, admin.CreateChannelRequest{Name: "shop"})
		assertStatus(t, http.StatusConflict, err)
		second, err := f.client.CreateKey(ctx, "shop", admin.CreateKeyRequest{StreamKey: "a-key-from-elsewhere"})
		require.NoError(t, err)
		assert.Equal(t, []bool{true, true}, []bool{isAccepted(first), isAccepted(second)})

		require.NoError(t, f.client.RevokeKey(ctx, "shop", first.KeyID))
		assertStatus(t, http.StatusNotFound, f.client.RevokeKey(ctx, "shop", first.KeyID))
		assert.Equal(t, []bool{false, true}, []bool{isAccepted(first), isAccepted(second)})

		third, err := f.client.CreateKey(ctx, "shop", admin.CreateKeyRequest{RevokesOthers: true})
		require.NoError(t, err)
		assert.Equal(t, []bool{false, true}, []bool{isAccepted(second), isAccepted(third)})
		for _, pattern := range []string{"GET /v1/channels", "GET /v1/channels/shop", "GET /v1/backup"} {
			assert.NotContains(t, f.sendRequest(pattern, "Bearer "+testToken, "").Body.String(), third.StreamKey)
		}
		require.NoError(t, f.client.DeleteChannel(ctx, "shop"))
		assert.False(t, isAccepted(third))
	})
}

func TestRestoreCreatesOnlyMissingChannels(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		source, target, ctx := newFixture(t), newFixture(t), t.Context()
		keys := map[string]admin.IssuedKey{}
		for _, name := range []string{"a", "b"} {
			keys[name], _ = source.client.ProvisionChannel(ctx, name, "")
		}
		backup, err := source.client.Backup(ctx)
		require.NoError(t, err)
		keys["b"], _ = target.client.ProvisionChannel(ctx, "b", "")

		result, err := target.client.RestoreBackup(ctx, backup)
		require.NoError(t, err)
		assert.Equal(t, admin.RestoreResult{RestoredCount: 1, ExistingNames: []string{"b"}}, result)
		for name, key := range keys {
			_, err := target.Channels.Authenticate(ctx, name, key.StreamKey)
			assert.NoError(t, err, name)
		}
	})
}

func TestCueIsRetriedUntilAWriterAnswers(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		f, ctx := newFixture(t), t.Context()
		f.startBroadcast(t)
		f.writerErrors = []error{errors.New("connection reset"), errors.New("sealed")}
		createCue := func(attributes admin.CueAttributes) error {
			_, err := f.client.CreateCue(ctx, "shop", admin.CreateCueRequest{ID: "deal", StartDate: "2027-01-07t18:15:00+01:00", Attributes: attributes})
			return err
		}
		require.NoError(t, createCue(admin.CueAttributes{"Title": "Shirt", "old_price": "9", "duration": "2m"}))
		expected := []media.CueAttribute{{Name: "DURATION", Value: "120"}, {Name: "OLD-PRICE", Value: "9"}, {Name: "TITLE", Value: "Shirt"}}
		assert.Equal(t, media.Cue{ID: "deal", StartDate: time.Date(2027, 1, 7, 17, 15, 0, 0, time.UTC), Attributes: expected}, f.cues[0])

		f.writerErrors = []error{packager.ErrTooManyCues}
		assertStatus(t, http.StatusTooManyRequests, createCue(nil))
		f.writeState(t, partlog.State{})
		assertStatus(t, http.StatusConflict, createCue(nil))
		assert.NoError(t, f.client.EndBroadcast(ctx, "shop"), "ending an offline channel is not an error")
	})
}

func TestChannelIsDescribedFromReportsAndDuringAnEtcdOutage(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		f := newFixture(t)
		f.startBroadcast(t)
		f.reports["origin-1"] = &status.Report{Channels: map[string]status.Channel{"shop": {Writer: &status.Writer{HasEncoder: true}}}}
		f.registerNode(t, "router-1", topology.RoleRouter)
		f.reports["router-1"] = &status.Report{}
		for _, name := range []string{"edge-1", "edge-2"} {
			f.registerNode(t, name, topology.RoleEdge)
			f.reports[name] = &status.Report{Channels: map[string]status.Channel{"shop": {ViewerCount: 20}, "other": {ViewerCount: 1}}}
		}
		assert.NoError(t, testutil.CollectAndCompare(clusterCollector{f.API}, strings.NewReader(`
# HELP vaselka_cluster_under_replicated_channels Channels with a store that lacks a part of the window, and live ones with fewer than three running stores, or in fewer zones than they could be.
# TYPE vaselka_cluster_under_replicated_channels gauge
vaselka_cluster_under_replicated_channels 1
`), "vaselka_cluster_under_replicated_channels"))

		f.etcd.Stop()
		channel, err := f.client.Channel(t.Context(), "shop")
		require.NoError(t, err)
		assert.Equal(t, "origin-1", channel.Writer)
		assert.Equal(t, []string{"origin-1", "origin-2"}, channel.Stores)
		assert.Equal(t, 40, channel.ViewerCount)
		assert.Equal(t, admin.HealthOK, channel.Health.State)
		assert.Len(t, channel.Tree, 3)
		_, err = f.client.CreateChannel(t.Context(), admin.CreateChannelRequest{Name: "new"})
		assertStatus(t, http.StatusServiceUnavailable, err)
	})
}

func TestChannelWithTwoStoresInOneZoneIsUnderReplicated(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		f := newFixture(t)
		var state partlog.State
		for _, name := range []string{"a1", "a2", "b1"} {
			node := topology.Node{Name: name, Role: topology.RoleOrigin, Zone: name[:1], BootID: 1}
			metadatatest.RunInBackground(t, metadata.NewRegistration(f.etcd.NewClient(t), node).Run)
			f.reports[name], state.Members = new(status.Report), append(state.Members, partlog.Member{Name: name, BootID: node.BootID})
		}
		waitUntil(t, func() bool { return !f.isUnderReplicated(state, listZones(2), nil) })
		assert.True(t, f.isUnderReplicated(state, listZones(3), nil))
		delete(f.reports, "a2")
		assert.True(t, f.isUnderReplicated(state, listZones(2), nil))
	})
}

func TestOnlyAnUnregisteredStoreCanBeRemoved(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		f := newFixture(t)
		f.startBroadcast(t)
		assertStatus(t, http.StatusConflict, f.client.RemoveNode(t.Context(), "origin-1"))
		assertStatus(t, http.StatusNotFound, f.client.RemoveNode(t.Context(), "origin-9"))
		require.NoError(t, f.client.RemoveNode(t.Context(), "origin-2"))
		waitUntil(t, func() bool { return f.States.Cached("shop").Value.Members[1].IsRemoved })
	})
}

func TestIssuedTokenPlaysOnlyItsChannelUntilItExpires(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		f := newFixture(t)
		f.startBroadcast(t)
		var err error
		f.TokenKeys, err = token.ParseKeys(strings.Repeat("k", token.MinKeySize))
		require.NoError(t, err)
		issued, err := f.client.CreateToken(t.Context(), "shop", admin.TokenRequest{LifetimeSeconds: 600})
		require.NoError(t, err)
		_, err = f.TokenKeys.Verify(issued.Token, "shop", time.Now())
		assert.NoError(t, err)
		_, err = f.TokenKeys.Verify(issued.Token, "other", time.Now())
		assert.Error(t, err)
		_, err = f.TokenKeys.Verify(issued.Token, "shop", time.Now().Add(601*time.Second))
		assert.Error(t, err)
	})
}

// listZones returns that many zones of a cluster without regions.
func listZones(count int) map[string]map[string]bool {
	zones := map[string]bool{}
	for index := range count {
		zones[fmt.Sprint(index)] = true
	}
	return map[string]map[string]bool{"": zones}
}
