//go:build e2e && linux

package kubernetes

import (
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/cluster/pki"
	"vaselka/internal/lab/faults/s3server"
)

// podCount is seven roles in three zones.
const podCount = 21

// installation is the release "live" of docs/guide/containers.md.
type installation struct {
	*kubelet
	workingDirectory string
	viewer           *http.Client
}

// runGuideCommands runs the guide's block of shell commands that contains marker, and the pods meanwhile. replacements are pairs of old and new text.
func (i installation) runGuideCommands(marker string, replacements ...string) {
	for _, block := range regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllStringSubmatch(harness.ReadTextFile(i.t, "../../docs/guide/containers.md"), -1) {
		if !strings.Contains(block[1], marker) {
			continue
		}
		var output strings.Builder
		command := exec.CommandContext(i.t.Context(), "bash", "-ec", strings.NewReplacer(replacements...).Replace(block[1]))
		command.Dir, command.Stdout, command.Stderr = i.workingDirectory, &output, &output
		result := make(chan error, 1)
		go func() { result <- command.Run() }()
		i.runUntil(marker, func(int) bool { return len(result) > 0 })
		require.NoError(i.t, <-result, "%s", &output)
		return
	}
	require.Fail(i.t, "the guide has no such commands", marker)
}

func (i installation) waitForAllPods() {
	i.runUntil("all pods to be ready", func(readyCount int) bool { return readyCount == podCount })
	i.t.Setenv("VASELKA_ADMIN_URL", "https://"+i.pods["live-control-a-0"].findAddress("https"))
}

func (i installation) fetchBody(url string) string {
	response, err := i.viewer.Get(url)
	if err != nil {
		return ""
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body)
	return string(body)
}

// waitForCue sends a cue, and waits until a viewer finds it in the lowest rung of the live show and of its recording.
func (i installation) waitForCue(cueID string) {
	i.runUntil("the commit of "+cueID, func(int) bool {
		return exec.Command(harness.ExecutablePath, "channel", "cue", "shop", cueID).Run() == nil
	})
	for _, path := range []string{"/live/shop/index.m3u8", "/replay/shop/latest/index.m3u8"} {
		i.runUntil(cueID+" below "+path, func(int) bool {
			index := i.fetchBody("https://" + i.pods["live-router-b-0"].findAddress("https") + path)
			return strings.Contains(i.fetchBody(regexp.MustCompile(`(?m)^https://\S+240p\S+`).FindString(index)), cueID)
		})
	}
}

func (i installation) evictPod(name string) (statusCode int) {
	statusCode, _ = i.api.sendRequest(http.MethodPost, namespacePath+"pods/"+name+"/eviction", fmt.Sprintf(`{"apiVersion": "policy/v1", "kind": "Eviction", "metadata": {"name": %q}}`, name))
	return statusCode
}

func installChart(t *testing.T) installation {
	i := installation{kubelet: newKubelet(t, startControlPlane(t), "a", "b", "c"), workingDirectory: t.TempDir()}
	chartPath, err := filepath.Abs("../../deploy")
	require.NoError(t, err)
	require.NoError(t, os.Symlink(chartPath, i.workingDirectory+"/deploy"))
	require.NoError(t, os.Symlink(harness.ExecutablePath, i.workingDirectory+"/vaselka"))
	t.Setenv("PATH", i.workingDirectory+":"+os.Getenv("PATH"))

	// No load balancer runs, so clients connect to the pods' addresses.
	var addresses []string
	for number := 1; number < 100; number++ {
		addresses = append(addresses, formatSandboxAddress(number))
	}
	hostList, publicDirectory := strings.Join(addresses, ","), t.TempDir()
	harness.RunVaselka(t, "certificate", publicDirectory, "--host", hostList)
	roots, err := pki.LoadRoots(publicDirectory + "/ca.crt")
	require.NoError(t, err)
	i.viewer = &http.Client{Timeout: harness.WaitTimeout, Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}}}

	store, err := s3server.Start()
	require.NoError(t, err)
	t.Cleanup(func() { _ = store.Close() })
	listener, err := net.Listen("tcp", bridgeAddress+":9000")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	go func() { _ = http.Serve(listener, store) }()
	for _, assignment := range s3server.ListCredentials() {
		name, value, _ := strings.Cut(assignment, "=")
		t.Setenv(name, value)
	}

	values := strings.NewReplacer("$(VASELKA_MACHINE).example.com", "$(VASELKA_HOST)", "s3://recordings/vaselka", regexp.MustCompile(`127\.0\.0\.1:\d+`).ReplaceAllString(store.ArchiveURL, listener.Addr().String()))
	require.NoError(t, os.WriteFile(i.workingDirectory+"/values.yaml", []byte(values.Replace(harness.ReadTextFile(t, "../../deploy/helm/example-values.yaml"))), 0o600))
	i.runGuideCommands("helm install", "localhost", hostList, "fullchain.pem", publicDirectory+"/server.crt", "privkey.pem", publicDirectory+"/server.key")
	t.Setenv("VASELKA_ADMIN_CA", i.workingDirectory+"/certificates/ca.crt")
	t.Setenv("VASELKA_ADMIN_TOKEN_FILE", i.workingDirectory+"/admin-token")
	i.waitForAllPods()
	return i
}

// TestHelmChart follows docs/guide/containers.md: install, go live, evict, upgrade, and lose every pod.
//
//ci:extended it installs Kubernetes
//ci:cores 4
func TestHelmChart(t *testing.T) {
	harness.SkipUnlessRoot(t)
	if !harness.EnterNetworkNamespace(t) {
		return
	}
	i := installChart(t)
	for name, running := range i.pods {
		assert.Equal(t, strings.Split(name, "-")[2]+"1", running.Spec.NodeName, "%s runs in its zone", name)
		if strings.Contains(name, "-router-") {
			assert.Equal(t, 10, running.Spec.Containers[0].Lifecycle.PreStop.Sleep.Seconds, "%s stays ready until its load balancer has noticed a deletion", name)
		}
		directory := filepath.Join(i.directory, running.Metadata.UID+"secrets")
		keyPaths, err := filepath.Glob(directory + "/node-*.key")
		require.NoError(t, err)
		assert.Equal(t, []string{directory + "/node-" + name + ".key"}, keyPaths)
	}
	harness.WaitUntil(t, "all nodes", func() bool { return strings.Count(harness.RunVaselka(t, "node", "list"), " up ") == podCount })
	key := strings.TrimSpace(harness.RunVaselka(t, "channel", "create", "shop"))
	startHost := func() *harness.FFmpegHost {
		return harness.StartFFmpeg(t, harness.OBSArguments+"rtmps://"+i.pods["live-ingest-c-0"].findAddress("ingest")+"/app/"+key)
	}
	host := startHost()
	i.waitForCue("deal-1")

	i.runUntil("the budget to allow an eviction", func(int) bool { return i.evictPod("live-origin-a-0") == http.StatusCreated })
	assert.Equal(t, http.StatusTooManyRequests, i.evictPod("live-origin-b-0"), "the budget allows one origin to be unavailable")
	i.waitForAllPods()

	// The host's ingest node would wait for the end of the show.
	i.runGuideCommands("helm upgrade", "-f values.yaml", "-f values.yaml --set roles.edge.settings.max-viewers=1000000", " ingest;", ";")
	i.waitForAllPods()
	assert.Contains(t, i.pods["live-edge-a-0"].command.Args, "--max-viewers=1000000")
	i.waitForCue("deal-2")
	require.False(t, host.HasExited())

	// An earlier installation has the keys of a role's pods in the role's Secret.
	harness.RunProgram(t, "bash", "-ec", `cd "$0"; kubectl delete secret live-relay live-relay-{a,b,c}
		kubectl create secret generic live-relay --from-file="$(ls certificates/ca.crt certificates/node-live-relay-* | paste -sd,)"`, i.workingDirectory)
	for name, running := range i.pods {
		running.kill()
		i.removePod(name)
	}
	i.waitForAllPods()
	startHost()
	i.waitForCue("deal-3")
}
