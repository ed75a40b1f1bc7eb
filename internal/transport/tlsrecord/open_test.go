package tlsrecord

import (
	"bytes"
	"crypto/sha256"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func newLayerPair(t testing.TB) (client, server *Layer) {
	requireSupport(t)
	client = new(Layer)
	client.outbound.setSecret(bytes.Repeat([]byte{1}, sha256.Size))
	client.inbound.setSecret(bytes.Repeat([]byte{2}, sha256.Size))
	return client, &Layer{isServer: true, inbound: client.outbound, outbound: client.inbound}
}

func TestOpenValidatesRecords(t *testing.T) {
	for name, test := range map[string]struct {
		plaintexts    []string
		expectedData  string
		expectedError error
	}{
		"padding":              {[]string{"a\x00\x17\x00\x00", "\x17", "b\x17"}, "a\x00b", nil},
		"user canceled":        {[]string{"\x01\x5a\x15", "a\x17"}, "a", nil},
		"only padding":         {[]string{"a\x17", "\x00\x00", "b\x17"}, "a", alertUnexpectedMessage},
		"unknown content type": {[]string{"\x01\x14"}, "", alertUnexpectedMessage},
		"oversized":            {[]string{strings.Repeat("\x17", maxPlaintextSize+2)}, "", alertRecordOverflow},
		"empty record flood":   {slices.Repeat([]string{"\x17"}, maxEmptyRecordCount+1), "", alertUnexpectedMessage},
		"short alert":          {[]string{"\x01\x15"}, "", alertDecodeError},
		"empty handshake":      {[]string{"\x16"}, "", alertUnexpectedMessage},
		"ticket from a client": {[]string{"\x04\x00\x00\x00\x16"}, "", alertUnexpectedMessage},
		"interrupted message":  {[]string{"\x18\x00\x16", "a\x17"}, "", alertUnexpectedMessage},
		"two key updates":      {[]string{"\x18\x00\x00\x01\x00\x18\x00\x00\x01\x00\x16"}, "", alertUnexpectedMessage},
		"long key update":      {[]string{"\x18\x00\x00\x02\x00\x00\x16"}, "", alertDecodeError},
		"invalid key update":   {[]string{"\x18\x00\x00\x01\x02\x16"}, "", alertIllegalParameter},
	} {
		t.Run(name, func(t *testing.T) {
			client, server := newLayerPair(t)
			var input []byte
			for _, plaintext := range test.plaintexts {
				input = client.sealMessage(input, []byte(plaintext)...)
			}
			data, _, err := server.Open(nil, input)
			require.Equal(t, test.expectedData, string(data))
			require.ErrorIs(t, err, test.expectedError)
			if err != nil {
				_, _, remoteError := client.Open(nil, server.SealErrorAlert(nil, err))
				require.EqualError(t, remoteError, "remote error: "+test.expectedError.Error())
				require.Empty(t, client.SealErrorAlert(nil, remoteError))
			}
		})
	}
}

func TestChangedOrReplayedRecordYieldsNoData(t *testing.T) {
	client, server := newLayerPair(t)
	record := client.Seal(nil, [][]byte{[]byte("data")})
	for bitIndex := range 8 * len(record) {
		changed := slices.Clone(record)
		changed[bitIndex/8] ^= 1 << (bitIndex % 8)
		data, remainder, err := (&Layer{inbound: server.inbound}).Open(nil, changed)
		require.Empty(t, data)
		require.True(t, err != nil || len(remainder) == len(record))
	}
	data, _, err := server.Open(nil, slices.Concat(record, record))
	require.Equal(t, "data", string(data))
	require.ErrorIs(t, err, alertBadRecordMAC)
	data, _, err = server.Open(nil, client.Seal(nil, [][]byte{[]byte("valid")}))
	require.Empty(t, data)
	require.ErrorIs(t, err, alertBadRecordMAC)
}

func TestFragmentedUpdateRequestsGetOneAnswerBeforeTheNextData(t *testing.T) {
	client, server := newLayerPair(t)
	for range 3 {
		input := client.sealMessage(client.sealMessage(nil, messageKeyUpdate, 0, typeHandshake), 0, 1, 1, typeHandshake)
		client.outbound.update()
		_, _, err := server.Open(nil, input)
		require.NoError(t, err)
	}
	require.Equal(t, client.outbound, server.inbound)
	expected := client.inbound
	expected.update()
	data, _, err := client.Open(nil, server.Seal(nil, [][]byte{[]byte("data")}))
	require.NoError(t, err)
	require.Equal(t, "data", string(data))
	require.Equal(t, expected.secret, client.inbound.secret)
}

// FuzzOpen checks that authentic records with any content give the same result however the input is divided.
func FuzzOpen(f *testing.F) {
	f.Add([]byte("a\x17|\x18\x00\x16|\x00\x01\x01\x16|b\x17"), uint8(7))
	f.Fuzz(func(t *testing.T, plaintexts []byte, pieceSize uint8) {
		client, server := newLayerPair(t)
		var input, actual, remainder []byte
		for plaintext := range bytes.SplitSeq(plaintexts, []byte("|")) {
			input = client.sealMessage(input, plaintext...)
		}
		expected, _, expectedError := (&Layer{isServer: true, inbound: server.inbound}).Open(nil, input)
		var err error
		for piece := range slices.Chunk(input, int(pieceSize)+1) {
			actual, remainder, err = server.Open(actual, slices.Concat(remainder, piece))
		}
		require.Equal(t, string(expected), string(actual))
		require.Equal(t, expectedError, err)
	})
}
