package launcher

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"vaselka/internal/node/config"
)

const pollInterval = 25 * time.Millisecond

var probeClient = &http.Client{Timeout: 3 * time.Second, Transport: &http.Transport{DisableKeepAlives: true}}

// Node is one node of a local cluster. Its methods are safe for concurrent use.
type Node struct {
	NodeConfig
	URL    string `json:"url"`
	TLSURL string `json:"tls_url,omitempty"`
	// IngestAddress is the host:port at which an ingest node or an origin accepts encoders.
	IngestAddress string `json:"ingest_address,omitempty"`
	// Command is the argument list that starts the node, from any working directory.
	Command []string `json:"command"`
	LogPath string   `json:"log_path"`

	addresses map[string]string

	mutex   sync.Mutex
	process *process
}

type process struct {
	*os.Process
	// exited is closed after err is set.
	exited chan struct{}
	err    error
}

// Address returns the host:port of a listener: "http", "https", "peer", "etcd", "raft" or "ingest".
func (n *Node) Address(listenerName string) string { return n.addresses[listenerName] }

// PID returns the ID of the node's most recent process.
func (n *Node) PID() int { return n.currentProcess().Pid }

// Exited returns a channel that is closed when the node's most recent process has exited.
func (n *Node) Exited() <-chan struct{} { return n.currentProcess().exited }

func (n *Node) currentProcess() *process {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.process
}

// Start starts the node, or starts it again after it has exited. It does not wait until the node is healthy.
func (n *Node) Start() error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.process != nil && !n.process.hasExited() {
		return fmt.Errorf("%s is already running as process %d", n.Name, n.process.Pid)
	}
	logFile, err := os.OpenFile(n.LogPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer logFile.Close()
	command := exec.Command(n.Command[0], n.Command[1:]...)
	command.Stdout, command.Stderr = logFile, logFile
	command.SysProcAttr = buildProcessAttributes()
	// The launcher's own settings must not reconfigure its nodes.
	command.Env = slices.DeleteFunc(os.Environ(), func(assignment string) bool {
		return strings.HasPrefix(assignment, config.VariablePrefix)
	})
	command.Env = append(command.Env, n.Environment...)
	if n.ConfigureCommand != nil {
		n.ConfigureCommand(command)
	}

	child, startResult := &process{exited: make(chan struct{})}, make(chan error)
	go func() {
		// Linux sends the parent-death signal when the starting thread exits, so the thread must outlive the child.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		startResult <- command.Start()
		child.err = command.Wait()
		close(child.exited)
	}()
	if err := <-startResult; err != nil {
		return fmt.Errorf("start %s: %w", n.Name, err)
	}
	child.Process, n.process = command.Process, child
	return nil
}

func (p *process) hasExited() bool {
	select {
	case <-p.exited:
		return true
	default:
		return false
	}
}

// Signal sends a signal, such as SIGSTOP or SIGCONT, to the node.
func (n *Node) Signal(signal syscall.Signal) error { return n.currentProcess().Signal(signal) }

// Kill ends the node with SIGKILL, if it is running, and waits until it has exited.
func (n *Node) Kill() {
	if process := n.currentProcess(); process != nil {
		_ = process.Kill() // It fails only if the process has exited.
		<-process.exited
	}
}

// Drain sends SIGTERM and waits until the node has handed over its work and exited successfully.
func (n *Node) Drain(ctx context.Context) error {
	process := n.currentProcess()
	if err := process.Signal(syscall.SIGTERM); err != nil {
		return fmt.Errorf("drain %s: %w", n.Name, err)
	}
	select {
	case <-ctx.Done():
		return fmt.Errorf("drain %s: %w", n.Name, ctx.Err())
	case <-process.exited:
	}
	if process.err != nil {
		return n.describeFailure("exited", process.err)
	}
	return nil
}

// WaitUntilHealthy returns once the node's /healthz answers 200, and fails if the node exits first.
func (n *Node) WaitUntilHealthy(ctx context.Context) error {
	process := n.currentProcess()
	for {
		_, err := FetchBody(ctx, probeClient, n.URL+"/healthz")
		if err == nil {
			return nil
		}
		select {
		case <-ctx.Done():
			return n.describeFailure("is not healthy", err)
		case <-process.exited:
			return n.describeFailure("exited", process.err)
		case <-time.After(pollInterval):
		}
	}
}

// describeFailure quotes the last line of the node's log, which holds the reason for an exit.
func (n *Node) describeFailure(description string, cause error) error {
	data, _ := os.ReadFile(n.LogPath) // Without the log, the error still names its path.
	data = bytes.TrimSpace(data)
	lastLine := data[bytes.LastIndexByte(data, '\n')+1:]
	return fmt.Errorf("%s %s: %w; %s ends with: %s", n.Name, description, cause, n.LogPath, lastLine)
}
