//go:build e2e && linux

package kubernetes

import (
	"crypto/rand"
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/server/v3/embed"

	"vaselka/e2e/harness"
	"vaselka/internal/cluster/pki"
)

const (
	apiServerURL = "https://127.0.0.1:6443"
	// bridgeAddress is that of the test's own network namespace, in the pods' network.
	bridgeAddress = "10.244.0.1"
	namespacePath = "/api/v1/namespaces/default/"
)

// apiClient is an administrator of the API server.
type apiClient struct {
	client *http.Client
	token  string
}

// sendRequest returns the status 0 if the server does not answer.
func (c apiClient) sendRequest(method, path, body string) (statusCode int, responseBody []byte) {
	request, _ := http.NewRequest(method, apiServerURL+path, strings.NewReader(body))
	request.Header.Set("Authorization", "Bearer "+c.token)
	request.Header.Set("Content-Type", "application/json")
	if method == http.MethodPatch {
		request.Header.Set("Content-Type", "application/merge-patch+json")
	}
	response, err := c.client.Do(request)
	if err != nil {
		return 0, nil
	}
	defer response.Body.Close()
	responseBody, _ = io.ReadAll(response.Body)
	return response.StatusCode, responseBody
}

func (c apiClient) createObject(t *testing.T, path, body string) {
	statusCode, responseBody := c.sendRequest(http.MethodPost, path, body)
	require.Equal(t, http.StatusCreated, statusCode, "%s", responseBody)
}

// startControlPlane needs a network namespace. It sets KUBECONFIG, and adds kubectl and helm to PATH.
func startControlPlane(t *testing.T) apiClient {
	cacheDirectory, _ := os.UserCacheDir()
	t.Setenv("PATH", os.Getenv("PATH")+":"+filepath.Join(cacheDirectory, "vaselka/kubernetes/bin"))
	if _, err := exec.LookPath("kube-apiserver"); err != nil {
		t.Skip("Kubernetes is not installed: put its servers, kubectl and helm in PATH, or run .ci/install kubernetes")
	}
	harness.RunProgram(t, "sh", "-ec", "ip link add pods type bridge; ip address add "+bridgeAddress+"/16 dev pods; ip link set pods up")

	etcdConfig := embed.NewConfig()
	etcdConfig.Dir, etcdConfig.LogLevel, etcdConfig.UnsafeNoFsync = t.TempDir(), "fatal", true
	etcd, err := embed.StartEtcd(etcdConfig)
	require.NoError(t, err)
	t.Cleanup(etcd.Close)

	directory, token := t.TempDir(), rand.Text()
	harness.RunVaselka(t, "certificate", directory, "--host", "127.0.0.1")
	keyPath := directory + "/server.key"
	harness.StartProcess(t, exec.Command("kube-apiserver", "--etcd-servers="+embed.DefaultListenClientURLs, "--bind-address=127.0.0.1",
		"--advertise-address="+bridgeAddress, "--tls-cert-file="+directory+"/server.crt", "--tls-private-key-file="+keyPath,
		"--token-auth-file="+harness.WriteTemporaryFile(t, "tokens", token+",admin,admin,system:masters\n"), "--authorization-mode=RBAC",
		"--service-account-issuer=test", "--service-account-key-file="+directory+"/server.crt", "--service-account-signing-key-file="+keyPath,
		"--service-cluster-ip-range=10.96.0.0/24", "--disable-admission-plugins=TaintNodesByCondition"))
	roots, err := pki.LoadRoots(directory + "/ca.crt")
	require.NoError(t, err)
	api := apiClient{&http.Client{Timeout: harness.WaitTimeout, Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}}}, token}
	harness.WaitUntil(t, "the API server", func() bool {
		statusCode, _ := api.sendRequest(http.MethodGet, "/readyz", "")
		return statusCode == http.StatusOK
	})

	configPath := harness.WriteTemporaryFile(t, "kubeconfig", fmt.Sprintf(`{"apiVersion": "v1", "kind": "Config", "current-context": "test",
		"clusters": [{"name": "test", "cluster": {"server": %q, "certificate-authority": %q}}], "users": [{"name": "test", "user": {"token": %q}}],
		"contexts": [{"name": "test", "context": {"cluster": "test", "user": "test"}}]}`, apiServerURL, directory+"/ca.crt", token))
	t.Setenv("KUBECONFIG", configPath)
	t.Setenv("KUBECACHEDIR", t.TempDir())
	commonArguments := []string{"--kubeconfig=" + configPath, "--leader-elect=false", "--secure-port=0"}
	harness.StartProcess(t, exec.Command("kube-scheduler", commonArguments...))
	harness.StartProcess(t, exec.Command("kube-controller-manager",
		append(commonArguments, "--controllers=statefulset,disruption,serviceaccount,persistentvolume-binder,endpointslice")...))
	return api
}
