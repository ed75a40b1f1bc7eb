package partlog

import (
	"bytes"
	"encoding/json"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"vaselka/internal/media"
)

// readStoredStates returns the values that a release's binary wrote to one key, during two broadcasts and their release.
func readStoredStates(t *testing.T, commit string) (lines [][]byte) {
	data, err := os.ReadFile("testdata/states-" + commit + ".jsonl")
	require.NoError(t, err)
	return bytes.Split(bytes.TrimSpace(data), []byte("\n"))
}

func decodeState(t *testing.T, data []byte) (state State) {
	require.NoError(t, json.Unmarshal(data, &state))
	return state
}

func TestStatesOfEarlierReleasesOpenWhole(t *testing.T) {
	withoutUnlisting := []Phase{PhaseNone, PhaseStarting, PhaseLive, PhaseEnded, PhaseStarting, PhaseLive, PhaseEnded, PhaseReleased}
	for commit, expectedPhases := range map[string][]Phase{
		"219071b": {PhaseNone, PhaseStarting, PhaseLive, PhaseEnded, PhaseStarting, PhaseLive, PhaseEnded, PhaseUnlisted, PhaseExpired},
		"87da2dd": withoutUnlisting,
		"cd6f1e5": withoutUnlisting,
		"310412d": withoutUnlisting[1:], // It had no floor.
	} {
		var phases []Phase
		for _, line := range readStoredStates(t, commit) {
			state := decodeState(t, line)
			if len(phases) == 0 || phases[len(phases)-1] != state.Phase {
				phases = append(phases, state.Phase)
			}
			rewritten, err := json.Marshal(state)
			require.NoError(t, err)
			require.Equal(t, state, decodeState(t, rewritten), "%s", line)
			requireSameFields(t, line, rewritten)
			for _, header := range [][]byte{state.PreviousHeader, state.EndHeader} {
				require.True(t, len(header) == 0 || decodeHeader(header).Timeline == state.Timeline, "%s", line)
			}
			if state.HasWriter() {
				require.Equal(t, state.Timeline, state.BroadcastID())
			}
			_, events := state.takeEvents(sequenceEpoch)
			require.Empty(t, events, "the earlier release owns the events of %s", line)
		}
		require.Equal(t, expectedPhases, phases, commit)
	}
}

// requireSameFields requires that rewritten has each field of stored that no other has replaced.
func requireSameFields(t *testing.T, stored, rewritten []byte) {
	var storedFields, rewrittenFields map[string]json.RawMessage
	require.NoError(t, json.Unmarshal(stored, &storedFields))
	require.NoError(t, json.Unmarshal(rewritten, &rewrittenFields))
	for name, value := range storedFields {
		switch name {
		case "ended", "unlisted", "awaits_ladder", "events", "predecessor":
		default:
			require.JSONEq(t, string(value), string(rewrittenFields[name]), name)
		}
	}
}

func TestStoredPredecessorIsKeptOnlyIfItsSuccessorAwaitedTheLadder(t *testing.T) {
	for commit, isKept := range map[string]bool{"219071b": true, "87da2dd": false} {
		sampleCount := 0
		for _, line := range readStoredStates(t, commit) {
			state := decodeState(t, line)
			if !bytes.Contains(line, []byte(`"predecessor"`)) || state.Phase != PhaseStarting {
				continue
			}
			sampleCount++
			if require.Equal(t, isKept, state.isProvenEmpty(), commit); isKept {
				reverted := state.revertTimeline(EndCanceled)
				require.Equal(t, PhaseEnded, reverted.Phase)
				require.Equal(t, reverted.BroadcastID(), decodeHeader(reverted.EndHeader).Timeline)
			}
		}
		require.Positive(t, sampleCount, commit)
	}
}

func TestStoredFlagsBecomeAReasonAndAnID(t *testing.T) {
	for stored, expected := range map[string]Broadcast{
		`{"channel_id":"1","timed_out":true,"timed_out_broadcast_id":"7","unlisted":true}`:                    {Phase: PhaseExpired, ID: 7, EndReason: EndTimedOut},
		`{"channel_id":"1","canceled":true}`:                                                                  {Phase: PhaseReleased, EndReason: EndCanceled},
		`{"channel_id":"1","timeline":"8","first_timeline":"7","members":[{}],"ended":true,"timed_out":true}`: {Phase: PhaseEnded, ID: 7, EndReason: EndTimedOut},
	} {
		require.Equal(t, expected, decodeState(t, []byte(stored)).Broadcast, stored)
	}
	state := decodeState(t, []byte(`{"members":[{}],"ladder":[{}],"host_away":true,"events":[{"position":{"Sequence":5}}]}`))
	require.Equal(t, Outbox{EventPosition: media.Position{Sequence: 5}, ReportedHost: HostStatus{IsHostAway: true}}, state.Outbox)
}
