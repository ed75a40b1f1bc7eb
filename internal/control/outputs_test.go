package control

import (
	"encoding/json"
	"fmt"
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"

	"vaselka/internal/cluster/status"
	"vaselka/internal/control/admin"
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

		require.NoError(t, f.client.DeleteChannel(t.Context(), "shop"))
		_, err = f.client.ProvisionChannel(t.Context(), "shop", "")
		require.NoError(t, err)
		list, err = f.client.ListOutputs(t.Context(), "shop")
		require.NoError(t, err)
		require.Empty(t, list.Outputs)
	})
}
