package native_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"vaselka/internal/origin/native"
	"vaselka/internal/transport/memnet"
)

func TestPublisherTriesTheNamedSuccessorFirst(t *testing.T) {
	const nextIndex, memberIndex, replacementIndex, unlistedIndex = 1, 2, 3, 4
	for name, test := range map[string]struct {
		acknowledgedIndex, expectedIndex int
		// refusedIndex is 0 if the writer stops without a refusal, and -1 if that names no origin.
		refusedIndex int
	}{
		"failure":           {memberIndex, memberIndex, 0},
		"handover":          {memberIndex, replacementIndex, replacementIndex},
		"stall":             {memberIndex, nextIndex, -1},
		"address not given": {unlistedIndex, nextIndex, 0},
	} {
		t.Run(name, func(t *testing.T) {
			memnet.RunTest(t, func(t *testing.T) {
				var origins []*fakeOrigin
				var addresses []string
				for index := range unlistedIndex + 1 {
					origins = append(origins, startOrigin(t))
					addresses = append(addresses, origins[index].address)
				}
				startPublisher(t, native.PublisherConfig{Addresses: addresses[:unlistedIndex]})
				conn := origins[0].accept(native.Acceptance{})
				conn.Acknowledge(native.Acknowledgement{SuccessorAddress: addresses[test.acknowledgedIndex]})
				conn.Acknowledge(native.Acknowledgement{})
				switch refusal := *unavailable; {
				case test.refusedIndex == 0:
					conn.Accept(native.Acceptance{}) // A second acceptance fails the connection.
				case test.refusedIndex > 0:
					refusal.SuccessorAddress = addresses[test.refusedIndex]
					fallthrough
				default:
					conn.Refuse(&refusal)
				}
				require.EqualValues(t, 2, receive(t, origins[test.expectedIndex].encoders).Hello.Attempt)
			})
		})
	}
}
