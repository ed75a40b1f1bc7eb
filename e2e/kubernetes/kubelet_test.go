//go:build e2e && linux

package kubernetes

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
)

type namedReference struct{ Name string }

type secretReference struct {
	Name     string
	Optional bool
}

type probe struct{ HTTPGet struct{ Path, Port string } }

type container struct {
	Image string
	Args  []string
	Env   []struct {
		Name      string
		ValueFrom struct{ FieldRef struct{ FieldPath string } }
	}
	EnvFrom []struct{ SecretRef namedReference }
	Ports   []struct {
		Name          string
		ContainerPort int
	}
	VolumeMounts                  []struct{ Name, MountPath string }
	LivenessProbe, ReadinessProbe probe
	Lifecycle                     struct {
		PreStop struct{ Sleep struct{ Seconds int } }
	}
}

type pod struct {
	Metadata struct{ Name, UID, DeletionTimestamp string }
	Spec     struct {
		NodeName        string
		HostNetwork     bool
		SecurityContext struct{ RunAsUser int }
		Containers      []container
		Volumes         []struct {
			Name      string
			Secret    struct{ SecretName string }
			Projected struct {
				Sources []struct{ Secret secretReference }
			}
			PersistentVolumeClaim struct{ ClaimName string }
		}
	}
}

// sandbox is a network namespace on the pods' bridge.
type sandbox struct {
	processID int
	address   string
}

type runningPod struct {
	pod
	sandbox
	command           *exec.Cmd
	exited            chan struct{}
	isReady, isEnding bool
}

// kubelet replaces the kubelets, the container engine and DNS. It runs each scheduled pod's command as the pod's user, in a network
// namespace, and in a root directory that has only the image's files and the pod's volumes. It acts only within synchronizePods.
type kubelet struct {
	t            *testing.T
	api          apiClient
	directory    string
	sandboxCount int
	machines     map[string]sandbox
	// pods maps a pod's name to its process.
	pods map[string]*runningPod
}

// newKubelet registers one machine in each zone, and nine volumes.
func newKubelet(t *testing.T, api apiClient, zones ...string) *kubelet {
	k := &kubelet{t: t, api: api, directory: t.TempDir(), machines: map[string]sandbox{}, pods: map[string]*runningPod{}}
	// The base image has no C library.
	harness.RunProgram(t, "env", "CGO_ENABLED=0", "go", "build", "-o", k.directory+"/vaselka", "vaselka/cmd/vaselka")
	for _, zone := range zones {
		name := zone + "1"
		k.machines[name] = k.createSandbox()
		api.createObject(t, "/api/v1/nodes", fmt.Sprintf(`{"metadata": {"name": %q, "labels": {"kubernetes.io/hostname": %[1]q, "topology.kubernetes.io/zone": %q}},
			"status": {"capacity": {"cpu": "32", "memory": "128Gi", "pods": "110"}}}`, name, zone))
	}
	for index := range 9 {
		api.createObject(t, "/api/v1/persistentvolumes", fmt.Sprintf(`{"metadata": {"name": "volume-%d"},
			"spec": {"capacity": {"storage": "100Gi"}, "accessModes": ["ReadWriteOnce"], "hostPath": {"path": "/unused"}}}`, index))
	}
	t.Cleanup(func() {
		if t.Failed() {
			logs, _ := exec.Command("sh", "-c", `tail -n 8 "$0"/*.log`, k.directory).Output()
			t.Logf("%s", logs)
		}
	})
	return k
}

func formatSandboxAddress(number int) string { return fmt.Sprint("10.244.1.", number) }

func (k *kubelet) createSandbox() sandbox {
	holder := exec.Command("sleep", "infinity")
	holder.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET}
	harness.StartProcess(k.t, holder)
	k.sandboxCount++
	created := sandbox{holder.Process.Pid, formatSandboxAddress(k.sandboxCount)}
	harness.RunProgram(k.t, "sh", "-ec", `ip link add "pod$1" type veth peer name eth0 netns "$1"; ip link set "pod$1" master pods up
		nsenter --target "$1" --net sh -ec "ip link set lo up; ip address add $2/16 dev eth0; ip link set eth0 up"`, "sh", strconv.Itoa(created.processID), created.address)
	return created
}

func (k *kubelet) readObject(path string, object any) {
	statusCode, body := k.api.sendRequest(http.MethodGet, path, "")
	require.Equal(k.t, http.StatusOK, statusCode, "%s", body)
	require.NoError(k.t, json.Unmarshal(body, object))
}

func (k *kubelet) readSecret(name string) map[string][]byte {
	var secret struct{ Data map[string][]byte }
	k.readObject(namespacePath+"secrets/"+name, &secret)
	return secret.Data
}

// listMounts creates the pod's volumes, and returns pairs of a path on this machine and one in the container.
func (k *kubelet) listMounts(p pod) []string {
	mounts := []string{k.directory + "/vaselka", "/vaselka", k.directory + "/hosts", "/etc/hosts", "/proc", "/proc", "/dev", "/dev"}
	if strings.Contains(p.Spec.Containers[0].Image, "ffmpeg") {
		for _, path := range []string{"/usr", "/lib", "/lib64", "/etc/alternatives", "/etc/ld.so.cache"} {
			mounts = append(mounts, path, path)
		}
	}
	paths := map[string]string{}
	for _, volume := range p.Spec.Volumes {
		path := filepath.Join(k.directory, cmp.Or(volume.PersistentVolumeClaim.ClaimName, p.Metadata.UID+volume.Name))
		require.NoError(k.t, os.MkdirAll(path, 0o755))
		files := map[string][]byte{}
		if paths[volume.Name] = path; volume.Secret.SecretName != "" {
			files = k.readSecret(volume.Secret.SecretName)
		} else if len(volume.Projected.Sources) == 0 {
			require.NoError(k.t, os.Chown(path, p.Spec.SecurityContext.RunAsUser, -1))
		}
		for _, source := range volume.Projected.Sources {
			if statusCode, _ := k.api.sendRequest(http.MethodGet, namespacePath+"secrets/"+source.Secret.Name, ""); statusCode != http.StatusNotFound || !source.Secret.Optional {
				maps.Copy(files, k.readSecret(source.Secret.Name))
			}
		}
		for name, content := range files {
			require.NoError(k.t, os.WriteFile(filepath.Join(path, name), content, 0o444))
		}
	}
	for _, mount := range p.Spec.Containers[0].VolumeMounts {
		mounts = append(mounts, paths[mount.Name], mount.MountPath)
	}
	return mounts
}

func (k *kubelet) startPod(p pod) {
	running, spec := &runningPod{pod: p, sandbox: k.machines[p.Spec.NodeName], exited: make(chan struct{})}, p.Spec.Containers[0]
	if !p.Spec.HostNetwork {
		running.sandbox = k.createSandbox()
	}
	fields := map[string]string{"metadata.name": p.Metadata.Name, "spec.nodeName": p.Spec.NodeName, "status.podIP": running.address}
	environment, references := []string{"PATH=/usr/sbin:/usr/bin"}, []string{}
	for _, variable := range spec.Env {
		value := fields[variable.ValueFrom.FieldRef.FieldPath]
		environment, references = append(environment, variable.Name+"="+value), append(references, "$("+variable.Name+")", value)
	}
	for _, source := range spec.EnvFrom {
		for name, value := range k.readSecret(source.SecretRef.Name) {
			environment = append(environment, name+"="+string(value))
		}
	}
	const script = `root=$1 user=$2; shift 2
		while [ "$1" != -- ]; do
			mkdir -p "$root${2%/*}"
			if [ -d "$1" ]; then mkdir -p "$root$2"; else touch "$root$2"; fi
			mount --rbind "$1" "$root$2"; shift 2
		done
		shift; exec chroot --userspec="$user:$user" "$root" /vaselka "$@"`
	running.command = exec.Command("nsenter", "--target", strconv.Itoa(running.processID), "--net", "unshare", "--mount", "sh", "-ec", script, "sh",
		filepath.Join(k.directory, p.Metadata.UID), strconv.Itoa(p.Spec.SecurityContext.RunAsUser))
	running.command.Args = append(append(running.command.Args, k.listMounts(p)...), "--")
	for _, argument := range spec.Args {
		running.command.Args = append(running.command.Args, strings.NewReplacer(references...).Replace(argument))
	}
	log, err := os.OpenFile(filepath.Join(k.directory, p.Metadata.Name+".log"), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o644)
	require.NoError(k.t, err)
	defer log.Close()
	running.command.Env, running.command.Stderr = environment, log
	require.NoError(k.t, running.command.Start())
	go func() {
		defer close(running.exited)
		_ = running.command.Wait()
	}()
	k.t.Cleanup(running.kill)
	k.pods[p.Metadata.Name] = running
	k.writeStatus(running)
}

func (p *runningPod) kill() {
	_ = p.command.Process.Kill()
	<-p.exited
}

func (p *runningPod) findAddress(portName string) string {
	for _, port := range p.Spec.Containers[0].Ports {
		if port.Name == portName {
			return fmt.Sprint(p.address, ":", port.ContainerPort)
		}
	}
	return ""
}

func (p *runningPod) passesProbe(check probe) bool {
	client := http.Client{Timeout: time.Second}
	response, err := client.Get("http://" + p.findAddress(check.HTTPGet.Port) + check.HTTPGet.Path)
	if err != nil {
		return false
	}
	defer response.Body.Close()
	return response.StatusCode == http.StatusOK
}

func (k *kubelet) writeStatus(p *runningPod) {
	statusCode, body := k.api.sendRequest(http.MethodPatch, namespacePath+"pods/"+p.Metadata.Name+"/status", fmt.Sprintf(
		`{"status": {"phase": "Running", "podIP": %q, "conditions": [{"type": "Ready", "status": %q}]}}`, p.address, map[bool]string{true: "True", false: "False"}[p.isReady]))
	require.Equal(k.t, http.StatusOK, statusCode, "%s", body)
}

// writeHosts gives each ready endpoint of a Service the name that the cluster's DNS would.
func (k *kubelet) writeHosts() {
	var list struct {
		Items []struct {
			Metadata  struct{ Labels map[string]string }
			Endpoints []struct {
				Addresses  []string
				Hostname   string
				Conditions struct{ Ready bool }
			}
		}
	}
	k.readObject("/apis/discovery.k8s.io/v1/namespaces/default/endpointslices", &list)
	var hosts strings.Builder
	for _, slice := range list.Items {
		for _, endpoint := range slice.Endpoints {
			if endpoint.Conditions.Ready && endpoint.Hostname != "" {
				fmt.Fprintf(&hosts, "%s %s.%s.default.svc\n", endpoint.Addresses[0], endpoint.Hostname, slice.Metadata.Labels["kubernetes.io/service-name"])
			}
		}
	}
	// The pods have mounted the file, so it is overwritten in place, and is never empty in between.
	file, err := os.OpenFile(k.directory+"/hosts", os.O_CREATE|os.O_WRONLY, 0o644)
	require.NoError(k.t, err)
	defer file.Close()
	_, err = fmt.Fprintf(file, "%-4095s\n", hosts.String())
	require.NoError(k.t, err)
}

// removePod deletes a pod whose process has ended, so that its StatefulSet replaces it.
func (k *kubelet) removePod(name string) {
	k.api.sendRequest(http.MethodDelete, namespacePath+"pods/"+name+"?gracePeriodSeconds=0", "")
	delete(k.pods, name)
}

// synchronizePods starts, probes and stops pods as the API server says. A process may exit only after SIGTERM, and with status 0.
func (k *kubelet) synchronizePods() (readyCount int) {
	k.writeHosts()
	var list struct{ Items []pod }
	k.readObject(namespacePath+"pods", &list)
	for _, p := range list.Items {
		name := p.Metadata.Name
		running := k.pods[name]
		if running == nil {
			if p.Spec.NodeName != "" && !strings.HasSuffix(p.Spec.Containers[0].Image, ":missing") { // That tag cannot be pulled.
				k.startPod(p)
			}
			continue
		}
		select {
		case <-running.exited:
			require.True(k.t, running.isEnding && running.command.ProcessState.Success(), "%s has ended with %v", name, running.command.ProcessState)
			k.removePod(name)
			continue
		default:
		}
		if p.Metadata.DeletionTimestamp != "" && !running.isEnding {
			assert.True(k.t, running.passesProbe(p.Spec.Containers[0].LivenessProbe), name)
			running.isEnding = true
			require.NoError(k.t, running.command.Process.Signal(syscall.SIGTERM))
		}
		if isReady := running.passesProbe(p.Spec.Containers[0].ReadinessProbe); isReady != running.isReady {
			running.isReady = isReady
			k.writeStatus(running)
		}
		if running.isReady && !running.isEnding {
			readyCount++
		}
	}
	return readyCount
}

// runUntil runs the pods until condition, which gets the number of ready ones, is true.
func (k *kubelet) runUntil(description string, condition func(readyCount int) bool) {
	k.t.Helper()
	for deadline := time.Now().Add(5 * time.Minute); !condition(k.synchronizePods()); time.Sleep(200 * time.Millisecond) {
		require.True(k.t, time.Now().Before(deadline), "timed out waiting for %s", description)
	}
}
