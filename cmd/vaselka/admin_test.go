package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/internal/control/admin"
)

func TestTokenFileOnTheCommandLineOverridesTheVariable(t *testing.T) {
	t.Chdir(t.TempDir())
	require.NoError(t, os.WriteFile("token", []byte("token-from-the-file\n"), 0o600))
	t.Setenv("VASELKA_ADMIN_TOKEN", "token-of-another-cluster")
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		assert.Equal(t, "Bearer token-from-the-file", request.Header.Get("Authorization"))
		writer.WriteHeader(http.StatusNoContent)
	}))
	defer server.Close()
	require.NoError(t, runCommandLine(t, "channel end shop --admin-token-file token --admin-url "+server.URL))
}

func TestHostLinkUsesThePublicURLOfAProxiedRouter(t *testing.T) {
	for tlsURL, expected := range map[string]string{"https://live.example.com": "https://live.example.com", "https://127.0.0.1:2": "http://127.0.0.1:1"} {
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			fmt.Fprintf(writer, `{"nodes": [{"role": "router", "url": "http://127.0.0.1:1", "tls_url": %q}]}`, tlsURL)
		}))
		defer server.Close()
		routerURL, err := findSecureRouterURL(t.Context(), admin.NewClient("token", server.URL))
		require.NoError(t, err)
		assert.Equal(t, expected, routerURL)
	}
}

func TestDataDirectoryOnTheCommandLineOverridesTheURLVariable(t *testing.T) {
	t.Chdir(t.TempDir())
	server := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { t.Error("the other cluster got a request") }))
	defer server.Close()
	t.Setenv("VASELKA_ADMIN_URL", server.URL)
	t.Setenv("VASELKA_ADMIN_TOKEN", "token-of-another-cluster")
	require.ErrorContains(t, runCommandLine(t, "channel delete shop --data-dir local"), "no cluster is selected")
}

func TestTokenFileWithSeveralLinesIsRefused(t *testing.T) {
	t.Chdir(t.TempDir())
	require.NoError(t, os.WriteFile("token", []byte("Admin token\r\ntoken-from-the-file\r\n"), 0o600))
	require.ErrorContains(t, runCommandLine(t, "channel list --admin-token-file token --admin-url http://127.0.0.1:1"), "token has several lines")
}

func TestChannelSetIgnoresTheRegionOfTheMachinesNodes(t *testing.T) {
	t.Setenv("VASELKA_REGION", "us")
	t.Setenv("VASELKA_ADMIN_TOKEN", "token")
	var patches []admin.SettingsPatch
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		var patch admin.SettingsPatch
		assert.NoError(t, json.NewDecoder(request.Body).Decode(&patch))
		patches = append(patches, patch)
		fmt.Fprint(writer, "{}")
	}))
	defer server.Close()
	require.NoError(t, runCommandLine(t, "channel set shop --suspended --admin-url "+server.URL))
	require.NoError(t, runCommandLine(t, "channel set shop --region eu --admin-url "+server.URL))
	assert.Equal(t, []admin.SettingsPatch{{IsSuspended: new(true)}, {Region: new("eu")}}, patches)
}

func TestBackupAndRestoreKeepTheFieldsOfALaterRelease(t *testing.T) {
	t.Chdir(t.TempDir())
	t.Setenv("VASELKA_ADMIN_TOKEN", "token")
	const backup = `{"version": 9, "channels": {"shop": {"id": "7", "later_field": 18446744073709551615}}}`
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPost {
			body, _ := io.ReadAll(request.Body)
			assert.Equal(t, strings.ReplaceAll(backup, " ", ""), string(body))
		}
		fmt.Fprint(writer, backup)
	}))
	defer server.Close()
	var output bytes.Buffer
	command := newRootCommand()
	command.SetOut(&output)
	command.SetArgs([]string{"channel", "backup", "--admin-url", server.URL})
	require.NoError(t, command.Execute())
	require.NoError(t, os.WriteFile("backup.json", output.Bytes(), 0o600))
	require.NoError(t, runCommandLine(t, "channel restore backup.json --admin-url "+server.URL))
}
