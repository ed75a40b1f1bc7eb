//go:build e2e && linux

package release

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"fmt"
	"io"
	mathrand "math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/cluster/metadata/metadatatest"
	"vaselka/internal/cluster/pki"
	"vaselka/internal/lab/load/encoder"
)

// metricsPorts are those of deploy/config, by role.
var metricsPorts = map[string]int{"router": 8409, "edge": 8449, "relay": 8439, "origin": 8429, "control": 8419, "ingest": 8459}

// zoneMachine is a machine of docs/guide/deployment.md: a loopback address, and a directory in place of /etc/vaselka.
type zoneMachine struct {
	name, address, directory string
	environment              []string
	processes                map[string]*exec.Cmd
}

// installMachine writes the files of deploy/config with the changes that the guide asks for. The machines share one
// network stack, so listeners on all interfaces and public names become the machine's address.
func installMachine(t *testing.T, zone, address, addressPrefix, secretDirectory string) *zoneMachine {
	machine := &zoneMachine{name: zone + "1", address: address, directory: t.TempDir(), processes: map[string]*exec.Cmd{}}
	replacer := strings.NewReplacer(
		"VASELKA_HOST=10.0.1.10", "VASELKA_HOST="+address, "MACHINE=a1", "MACHINE="+machine.name, "ZONE=a", "ZONE="+zone,
		"10.0.", addressPrefix, "a1.example.com", address, "live.example.com", address, "listen: :", "listen: HOST:",
		"/etc/vaselka/control/", secretDirectory+"/certificates/",
		"/etc/vaselka/public/fullchain.pem", secretDirectory+"/public/server.crt",
		"/etc/vaselka/public/privkey.pem", secretDirectory+"/public/server.key", "/etc/vaselka", secretDirectory)
	readFile := func(name string) string {
		return replacer.Replace(harness.ReadTextFile(t, "../../deploy/config/"+name))
	}
	machine.environment = regexp.MustCompile(`(?m)^VASELKA_.*`).FindAllString(readFile("environment"), -1)
	for role := range metricsPorts {
		require.NoError(t, os.WriteFile(filepath.Join(machine.directory, role+".yaml"), []byte(readFile(role+".yaml")), 0o600))
	}
	return machine
}

// startRole runs the command of deploy/systemd/vaselka@.service.
func (m *zoneMachine) startRole(t *testing.T, role string) {
	path := filepath.Join(m.directory, role)
	command := exec.Command(harness.ExecutablePath, role, "--config", path+".yaml", "--data-dir", path)
	var output strings.Builder
	command.Env, command.Stderr = m.environment, &output
	t.Cleanup(func() {
		if t.Failed() {
			t.Logf("log of %s-%s:\n%s", m.name, role, output.String()[max(0, output.Len()-1500):])
		}
	})
	harness.StartProcess(t, command)
	m.processes[role] = command
}

func (m *zoneMachine) waitUntilHealthy(t *testing.T, role string) {
	harness.WaitUntil(t, m.name+"-"+role, func() bool { return isAnswering(fmt.Sprintf("http://%s:%d", m.address, metricsPorts[role])) })
}

// checkListeningPorts requires that the guide's table has every TCP port of the machine, and that none takes a stream key
// in cleartext.
func (m *zoneMachine) checkListeningPorts(t *testing.T, streamKey string) {
	table := regexp.MustCompile(`(?m)^\| [\d, ]+`).FindAllString(harness.ReadTextFile(t, "../../docs/guide/deployment.md"), -1)
	hosts := map[string]*harness.FFmpegHost{}
	for _, match := range regexp.MustCompile(m.address+`:(\d+)`).FindAllStringSubmatch(harness.RunProgram(t, "ss", "--listening", "--tcp", "--numeric"), -1) {
		address, port := match[0], match[1]
		assert.Regexp(t, `\b`+port+`\b`, table)
		hosts[port] = harness.StartFFmpeg(t, fmt.Sprintf("%s -rw_timeout 2M -f flv rtmp://%s/app/%s", harness.SmallHostArguments, address, streamKey))
	}
	require.Contains(t, hosts, "1935")
	for port, host := range hosts {
		harness.WaitUntil(t, "the refusal of cleartext at port "+port, host.HasExited)
	}
}

// waitForCue sends a cue, and waits until a new viewer of machine's router finds it on the primary edge.
func waitForCue(t *testing.T, viewer *http.Client, machine *zoneMachine, channel, cueID string) {
	harness.WaitUntil(t, "the commit of "+cueID, func() bool {
		return exec.Command(harness.ExecutablePath, "channel", "cue", channel, cueID).Run() == nil
	})
	fetchBody := func(url string) string {
		response, err := viewer.Get(url)
		if err != nil {
			return ""
		}
		defer response.Body.Close()
		body, _ := io.ReadAll(response.Body)
		return string(body)
	}
	harness.WaitUntil(t, cueID+" on an edge", func() bool {
		mediaURL := regexp.MustCompile(`https://\S+`).FindString(fetchBody("https://" + machine.address + "/live/" + channel + "/index.m3u8"))
		return strings.Contains(fetchBody(mediaURL), cueID)
	})
}

// TestDeploymentGuide follows docs/guide/deployment.md, without systemd: install, go live, upgrade and lose a zone.
//
//ci:extended the bystanders may not stall
//ci:cores 4
func TestDeploymentGuide(t *testing.T) {
	addressPrefix := fmt.Sprintf("127.%d.", 1+mathrand.N(254))
	addresses := []string{addressPrefix + "1.10", addressPrefix + "2.10", addressPrefix + "3.10"}
	secretDirectory := t.TempDir()
	for _, name := range []string{"certificates", "public"} {
		harness.RunVaselka(t, "certificate", filepath.Join(secretDirectory, name), "--machine", "a1,b1,c1", "--host", strings.Join(addresses, ","))
	}
	require.NoError(t, os.WriteFile(secretDirectory+"/admin-token", []byte(rand.Text()+"\n"), 0o600))
	publicRoots, err := pki.LoadRoots(secretDirectory + "/public/ca.crt")
	require.NoError(t, err)
	publicTLS := &tls.Config{RootCAs: publicRoots}
	viewer := &http.Client{Timeout: harness.WaitTimeout, Transport: &http.Transport{TLSClientConfig: publicTLS}}

	var machines []*zoneMachine
	for index, zone := range []string{"a", "b", "c"} {
		machines = append(machines, installMachine(t, zone, addresses[index], addressPrefix, secretDirectory))
		for role := range metricsPorts {
			machines[index].startRole(t, role)
		}
	}
	for _, machine := range machines {
		for role := range metricsPorts {
			machine.waitUntilHealthy(t, role)
		}
	}

	t.Setenv("VASELKA_ADMIN_URL", "https://"+strings.Join(addresses, ":8410,https://")+":8410")
	t.Setenv("VASELKA_ADMIN_CA", secretDirectory+"/certificates/ca.crt")
	t.Setenv("VASELKA_ADMIN_TOKEN_FILE", secretDirectory+"/admin-token")
	harness.WaitUntil(t, "18 nodes", func() bool { return strings.Count(harness.RunVaselka(t, "node", "list"), " up ") == 18 })
	createChannel := func(name string) string { return strings.TrimSpace(harness.RunVaselka(t, "channel", "create", name)) }
	host := harness.StartFFmpeg(t, harness.OBSArguments+"rtmps://"+addresses[2]+":1935/shop/"+createChannel("shop"))
	waitForCue(t, viewer, machines[0], "shop", "deal-1")

	bystander := encoder.NewHost(encoder.HostConfig{
		Channel: harness.BystanderChannel, StreamKey: createChannel(harness.BystanderChannel), Addresses: []string{addresses[2] + ":1935"}, TLSConfig: publicTLS,
	})
	metadatatest.RunInBackground(t, func(ctx context.Context) { assert.NoError(t, bystander.Run(ctx)) })
	waitForCue(t, viewer, machines[2], harness.BystanderChannel, "deal-1")
	harness.RunBesideBystanders(t, "https://"+addresses[2], publicTLS, nil, func(context.Context) {
		machines[2].checkListeningPorts(t, createChannel("cleartext"))
	})

	for _, role := range []string{"router", "edge", "relay", "origin", "control", "ingest"} {
		require.NoError(t, machines[0].processes[role].Process.Signal(syscall.SIGTERM))
		require.NoError(t, machines[0].processes[role].Wait(), "%s exits with status 0 after its drain", role)
		machines[0].startRole(t, role)
		machines[0].waitUntilHealthy(t, role)
	}
	harness.WaitUntil(t, "three copies", func() bool {
		_, metrics := harness.FetchURL(t, fmt.Sprintf("http://%s:%d/metrics", addresses[0], metricsPorts["control"]))
		return strings.Contains(metrics, "\nvaselka_cluster_under_replicated_channels 0") &&
			regexp.MustCompile(`Stores .*a1-origin`).MatchString(harness.RunVaselka(t, "channel", "show", "shop"))
	})
	waitForCue(t, viewer, machines[0], "shop", "deal-2")

	for _, process := range machines[1].processes {
		require.NoError(t, process.Process.Kill())
	}
	waitForCue(t, viewer, machines[0], "shop", "deal-3")
	assert.False(t, host.HasExited(), "the encoder's own machine never stopped")
}
