package control

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"net/http"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/status"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/control/admin"
	"vaselka/internal/partlog"
	"vaselka/internal/transport/memnet"
)

func TestOutputsAreValidatedAndNeverShowTheirKeys(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		f := newFixture(t)
		f.OutputGuard.AllowedNetworks = []netip.Prefix{netip.MustParsePrefix("10.8.0.0/16")}
		_, err := f.client.ProvisionChannel(t.Context(), "shop", "")
		require.NoError(t, err)
		createOutput := func(url string) (admin.Output, error) {
			return f.client.CreateOutput(t.Context(), "shop", admin.OutputRequest{URL: url})
		}
		first, err := createOutput("rtmp://10.8.0.1/app/SECRET")
		require.NoError(t, err)
		require.Equal(t, "rtmp://10.8.0.1:1935", first.URL)
		require.Equal(t, status.OutputIdle, first.State)
		for url, expected := range map[string]string{
			"rtmp://169.254.169.254/app/SECRET": "link-local", "srt://10.9.0.1:9000?streamid=SECRET": "private", "rtmps://LocalHost./app/SECRET": "loopback",
			"SECRET": "must start with", "rtmp://10.8.0.1/app/SECRET\n": "has an output with",
		} {
			_, err := createOutput(url)
			require.ErrorContains(t, err, expected)
			require.NotContains(t, err.Error(), "SECRET")
		}
		_, err = f.client.UpdateOutput(t.Context(), "shop", first.ID, admin.OutputPatch{URL: new("rtmp://127.0.0.1/app/SECRET")})
		require.ErrorContains(t, err, "loopback")
		for index := 1; index <= maxOutputCount; index++ {
			_, err := createOutput(fmt.Sprint("srt://target.test:9000?streamid=SECRET", index))
			require.Equal(t, index < maxOutputCount, err == nil, err)
		}
		require.NoError(t, f.client.DeleteOutput(t.Context(), "shop", first.ID))
		list, err := f.client.ListOutputs(t.Context(), "shop")
		require.NoError(t, err)
		require.Len(t, list.Outputs, maxOutputCount-1)
		backup, err := f.client.Backup(t.Context())
		require.NoError(t, err)
		text, err := json.Marshal([]any{list, backup})
		require.NoError(t, err)
		require.NotContains(t, string(text), "SECRET")
		require.Len(t, backup.OmittedOutputs, maxOutputCount-1)
		require.NoError(t, f.client.DeleteOutput(t.Context(), "shop", list.Outputs[0].ID))
		result, err := f.client.RestoreBackup(t.Context(), backup)
		require.NoError(t, err)
		require.Equal(t, []admin.OmittedOutput{{ChannelName: "shop", ID: list.Outputs[0].ID, URL: "srt://target.test:9000"}}, result.MissingOutputs)

		require.NoError(t, f.client.DeleteChannel(t.Context(), "shop"))
		_, err = f.client.ProvisionChannel(t.Context(), "shop", "")
		require.NoError(t, err)
		list, err = f.client.ListOutputs(t.Context(), "shop")
		require.NoError(t, err)
		require.Empty(t, list.Outputs)
		backup, err = f.client.Backup(t.Context())
		require.NoError(t, err)
		require.Empty(t, backup.OmittedOutputs)
	})
}

func TestOutputsMoveOnlyFromARelayThatDoesNotWork(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		f := newFixture(t)
		f.startBroadcast(t)
		_, err := f.client.CreateOutput(t.Context(), "shop", admin.OutputRequest{ID: "a", URL: "rtmp://target.test/app/key"})
		require.NoError(t, err)
		setReport := func(name string, isStale bool, state status.OutputState) {
			f.reports[name] = &status.Report{Channels: map[string]status.Channel{"shop": {IsStale: isStale}}, Outputs: map[string]status.Output{"shop/a": {State: state}}}
		}
		for _, name := range []string{"relay-1", "relay-2", "relay-3"} {
			f.registerNode(t, name, topology.RoleRelay)
			setReport(name, false, status.OutputLive)
		}
		assigner := &outputAssigner{API: f.API, sender: NewWebhookSender(WebhookConfig{Etcd: f.Channels.GetClient(), CheckEtcdSpace: func() error { return nil }})}
		runAssigner := func(duration time.Duration) (relayName string) {
			for range duration / outputCheckInterval {
				var writes errgroup.Group
				assigner.observeRelays(f.Outputs.ListCached())
				assigner.updateEntry(t.Context(), &writes, f.Outputs.Cached("shop"))
				require.NoError(t, writes.Wait())
				time.Sleep(outputCheckInterval)
			}
			return f.Outputs.Cached("shop").Value.Relay.Name
		}
		first := runAssigner(time.Second)
		reports := maps.Clone(f.reports)
		clear(f.reports)
		require.Equal(t, first, runAssigner(5*time.Second), "this node is cut off")
		maps.Copy(f.reports, reports)
		delete(f.reports, first)
		require.Equal(t, first, runAssigner(time.Second))
		second := runAssigner(2 * time.Second)
		require.NotEqual(t, first, second)
		setReport(first, true, status.OutputLive)
		setReport(second, true, status.OutputLive)
		require.Equal(t, second, runAssigner(time.Minute), "the writer does not work")

		f.reports["origin-1"] = &status.Report{Channels: map[string]status.Channel{"shop": {Writer: new(status.Writer)}}}
		third := runAssigner(stallTimeout + time.Second)
		require.NotContains(t, []string{first, second}, third)
		setReport(third, false, status.OutputFailing)
		require.Equal(t, third, runAssigner(time.Minute))
		_, err = f.client.UpdateSettings(t.Context(), "shop", admin.SettingsPatch{IsSuspended: new(true)})
		require.True(t, err == nil || admin.IsPending(err), err)
		require.Empty(t, runAssigner(time.Second))

		batches, err := assigner.sender.batches.List(t.Context())
		require.NoError(t, err)
		var types []string
		for _, batch := range batches {
			types = append(types, batch.Value.listWebhooks(batch.Key)[0].Type)
		}
		require.Equal(t, []string{admin.EventOutputLive, admin.EventOutputFailed, admin.EventOutputStopped}, types)
	})
}

func TestRepeatedDeletionOfAnOutputWaitsForItsRelay(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		f, ctx := newFixture(t), t.Context()
		f.startBroadcast(t)
		for _, id := range []string{"first", "moved", "last"} {
			_, err := f.client.CreateOutput(ctx, "shop", admin.OutputRequest{ID: id, URL: "rtmp://target.test/app/" + id})
			require.NoError(t, err)
		}
		for _, name := range []string{"relay-1", "relay-2"} {
			f.registerNode(t, name, topology.RoleRelay)
			f.reports[name] = &status.Report{CacheRevision: math.MaxInt64}
		}
		assigner := &outputAssigner{API: f.API, sender: NewWebhookSender(WebhookConfig{Etcd: f.Channels.GetClient(), CheckEtcdSpace: func() error { return nil }})}
		runAssigner := func() metadata.ChannelOutputs {
			for range 2 * relayTimeout / outputCheckInterval {
				time.Sleep(outputCheckInterval)
				var writes errgroup.Group
				assigner.observeRelays(f.Outputs.ListCached())
				for _, entry := range f.Outputs.ListCached() {
					assigner.updateEntry(ctx, &writes, entry)
				}
				require.NoError(t, writes.Wait())
			}
			return f.Outputs.Cached("shop").Value
		}
		cutOffName := runAssigner().Relay.Name
		delete(f.reports, cutOffName)
		requirePending := func() {
			t.Helper()
			require.True(t, admin.IsPending(f.client.DeleteOutput(ctx, "shop", "first")))
		}
		requirePending()
		require.NotContains(t, []string{"", cutOffName}, runAssigner().Relay.Name)
		require.True(t, admin.IsPending(f.client.DeleteOutput(ctx, "shop", "moved")), "the replaced relay may still send this one")
		requirePending()
		runAssigner()
		runAssigner()
		assertStatus(t, http.StatusNotFound, f.client.DeleteOutput(ctx, "shop", "moved"))
		require.NoError(t, f.client.DeleteOutput(ctx, "shop", "last"), "only the successor has this one")
		runAssigner()
		requirePending()
		assertStatus(t, http.StatusNotFound, f.client.DeleteOutput(ctx, "shop", "unknown"))

		f.reports[cutOffName] = &status.Report{CacheRevision: math.MaxInt64}
		assertStatus(t, http.StatusNotFound, f.client.DeleteOutput(ctx, "shop", "first"))
		require.Zero(t, runAssigner())
	})
}

// assignerFixture has the live channel "shop" with an output, and the idle relays "relay-1" to "relay-3". Its writer, "origin-1", commits.
type assignerFixture struct {
	*fixture
	assigner *outputAssigner
	// firstName is the relay that has the output at the start, and otherNames has the others.
	firstName  string
	otherNames []string
}

func runAssignerTest(t *testing.T, test func(*testing.T, *assignerFixture)) {
	memnet.RunTest(t, func(t *testing.T) {
		f := &assignerFixture{fixture: newFixture(t), otherNames: []string{"relay-1", "relay-2", "relay-3"}}
		f.startBroadcast(t)
		_, err := f.client.CreateOutput(t.Context(), "shop", admin.OutputRequest{ID: "a", URL: "rtmp://target.test/app/key"})
		require.NoError(t, err)
		for _, name := range f.otherNames {
			f.registerNode(t, name, topology.RoleRelay)
			f.reports[name] = new(status.Report)
		}
		f.reports["origin-1"] = &status.Report{Channels: map[string]status.Channel{"shop": {Writer: new(status.Writer)}}}
		f.assigner = &outputAssigner{API: f.API, sender: NewWebhookSender(WebhookConfig{Etcd: f.Channels.GetClient(), CheckEtcdSpace: func() error { return nil }})}
		f.firstName = f.runAssigner(time.Second)
		f.otherNames = slices.DeleteFunc(f.otherNames, func(name string) bool { return name == f.firstName })
		f.setWindow("shop", false, f.firstName)
		require.Equal(t, f.firstName, f.runAssigner(time.Second))
		test(t, f)
	})
}

// runAssigner returns the output's relay after duration, or as soon as that has changed.
func (f *assignerFixture) runAssigner(duration time.Duration) (relayName string) {
	for range duration / outputCheckInterval {
		var writes errgroup.Group
		entry := f.Outputs.Cached("shop")
		f.assigner.observeRelays(f.Outputs.ListCached())
		f.assigner.updateEntry(f.t.Context(), &writes, entry)
		require.NoError(f.t, writes.Wait())
		time.Sleep(outputCheckInterval)
		if relayName = f.Outputs.Cached("shop").Value.Relay.Name; relayName != entry.Value.Relay.Name {
			break
		}
	}
	return relayName
}

func (f *assignerFixture) setWindow(channelName string, isStale bool, relayNames ...string) {
	for _, name := range relayNames {
		f.reports[name].UpdateChannel(channelName, func(channel *status.Channel) { channel.IsStale = isStale })
	}
}

// addChannel starts another channel, whose writer commits.
func (f *assignerFixture) addChannel(channelName, writerName string) {
	state := f.States.Cached("shop").Value
	state.Members = []partlog.Member{{Name: writerName}}
	_, err := f.States.Update(f.t.Context(), channelName, func(stateEntry) (partlog.State, error) { return state, nil })
	require.NoError(f.t, err)
	waitUntil(f.t, func() bool { return f.States.Cached(channelName).Exists() })
	f.reports[writerName] = cmp.Or(f.reports[writerName], new(status.Report))
	f.reports[writerName].UpdateChannel(channelName, func(channel *status.Channel) { channel.Writer = new(status.Writer) })
}

func TestOutputsStayWhileEveryRelayIsStale(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ channelName, writerName string }{{"shop", ""}, {"same-writer", "origin-1"}, {"other-writer", "origin-3"}} {
		t.Run(test.channelName, func(t *testing.T) {
			runAssignerTest(t, func(t *testing.T, f *assignerFixture) {
				if test.writerName != "" {
					f.addChannel(test.channelName, test.writerName)
				}
				if test.writerName != "origin-3" {
					f.addChannel("reachable", "origin-4")
					f.setWindow("reachable", false, f.otherNames...)
				}
				f.setWindow("shop", true, f.firstName)
				f.setWindow(test.channelName, true, f.otherNames...)
				require.Equal(t, f.firstName, f.runAssigner(time.Minute))
				f.setWindow(test.channelName, false, f.otherNames[1])
				require.Equal(t, f.firstName, f.runAssigner(stallTimeout-time.Second), "the relays recover one by one")
				require.Equal(t, f.otherNames[1], f.runAssigner(2*time.Second))
			})
		})
	}
}

func TestOutputsLeaveAStaleRelayForAnIdleOne(t *testing.T) {
	t.Parallel()
	runAssignerTest(t, func(t *testing.T, f *assignerFixture) {
		f.setWindow("shop", true, f.firstName, f.otherNames[0])
		require.Equal(t, f.otherNames[1], f.runAssigner(stallTimeout+time.Second))
	})
}

func TestLateReportDoesNotShortenTheStallTimeout(t *testing.T) {
	t.Parallel()
	runAssignerTest(t, func(t *testing.T, f *assignerFixture) {
		f.setWindow("shop", true, f.firstName)
		report := f.reports[f.firstName]
		delete(f.reports, f.firstName)
		f.runAssigner(outputCheckInterval)
		f.reports[f.firstName] = report
		require.Equal(t, f.firstName, f.runAssigner(stallTimeout-time.Second))
	})
}

func TestOutputsLeaveAnExitedRelayAtOnce(t *testing.T) {
	t.Parallel()
	runAssignerTest(t, func(t *testing.T, f *assignerFixture) {
		delete(f.reports, f.firstName)
		require.Equal(t, f.firstName, f.runAssigner(relayTimeout/2), "the relay may be paused")
		f.HasExited = func(nodeName string, _ uint64) bool { return nodeName == f.firstName }
		require.Contains(t, f.otherNames, f.runAssigner(outputCheckInterval))
	})
}
