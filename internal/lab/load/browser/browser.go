// Package browser drives one page of Chromium, Firefox or WebKit. It talks to Chromium over a DevTools pipe, which
// needs no port and works across network namespaces.
package browser

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"sync"
	"syscall"
	"time"
)

// callTimeout bounds a call whose context has no earlier deadline.
const callTimeout = 30 * time.Second

// Browser is a Chromium process with one page. Its methods are safe for concurrent use.
type Browser struct {
	command          *exec.Cmd
	profileDirectory string

	mutex         sync.Mutex
	requestPipe   *os.File
	responsePipe  *os.File
	responses     *bufio.Reader
	sessionID     string
	lastRequestID int
}

// Start starts the Chromium on PATH with an empty profile. extraArguments follow its default flags.
func Start(ctx context.Context, extraArguments ...string) (*Browser, error) {
	browser := new(Browser)
	var err error
	if browser.profileDirectory, err = os.MkdirTemp("", "vaselka-browser-"); err == nil {
		err = browser.openPage(ctx, extraArguments)
	}
	if err != nil {
		browser.Close()
		return nil, fmt.Errorf("start Chromium: %w", err)
	}
	return browser, nil
}

func (b *Browser) startProcess(extraArguments []string) (err error) {
	executable, err := findExecutable("chromium", "chromium-browser", "google-chrome")
	if err != nil {
		return err
	}
	arguments := append([]string{
		executable, "--headless", "--remote-debugging-pipe", "--user-data-dir=" + b.profileDirectory,
		"--autoplay-policy=no-user-gesture-required", "--mute-audio", "--hide-scrollbars", "--no-first-run", "--disable-gpu",
		"--disable-quic", "--disable-background-networking", "--disable-component-update", "--disable-sync",
	}, extraArguments...)
	if os.Geteuid() == 0 {
		arguments = append(arguments, "--no-sandbox") // Chromium refuses to start as root with its sandbox.
	}
	var childInput, childOutput *os.File
	if childInput, b.requestPipe, err = os.Pipe(); err != nil {
		return err
	}
	defer childInput.Close()
	if b.responsePipe, childOutput, err = os.Pipe(); err != nil {
		return err
	}
	defer childOutput.Close()
	b.responses = bufio.NewReader(b.responsePipe)
	b.command = exec.Command(arguments[0], arguments[1:]...)
	// Chromium sets this after its threads have started. Adding a variable moves the environment, which crashes a concurrent getenv.
	b.command.Env = append(os.Environ(), "FC_FONTATIONS=1")
	b.command.ExtraFiles = []*os.File{childInput, childOutput}
	b.command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	return b.command.Start()
}

// Restart replaces the process by one with other arguments. It keeps the profile, and so the HTTP cache.
func (b *Browser) Restart(ctx context.Context, extraArguments ...string) error {
	process := b.command.Process
	defer time.AfterFunc(callTimeout, func() { _ = process.Kill() }).Stop()
	// Chromium saves its state and exits when the pipe closes.
	if err := errors.Join(b.requestPipe.Close(), b.command.Wait(), b.responsePipe.Close()); err != nil {
		return fmt.Errorf("stop Chromium: %w", err)
	}
	b.sessionID = ""
	return b.openPage(ctx, extraArguments)
}

func (b *Browser) openPage(ctx context.Context, extraArguments []string) error {
	if err := b.startProcess(extraArguments); err != nil {
		return err
	}
	var page struct{ TargetID, SessionID string }
	if err := b.Call(ctx, "Target.createTarget", map[string]any{"url": "about:blank"}, &page); err != nil {
		return err
	}
	err := b.Call(ctx, "Target.attachToTarget", map[string]any{"targetId": page.TargetID, "flatten": true}, &page)
	b.sessionID = page.SessionID
	return err
}

// Close ends the browser's processes and deletes its profile.
func (b *Browser) Close() {
	removeBrowser(b.command, b.profileDirectory)
	_, _ = b.requestPipe.Close(), b.responsePipe.Close()
}

func removeBrowser(command *exec.Cmd, profileDirectory string) {
	if command != nil && command.Process != nil {
		_ = syscall.Kill(-command.Process.Pid, syscall.SIGKILL)
		_ = command.Wait() // It reports the signal.
	}
	_ = os.RemoveAll(profileDirectory)
}

func findExecutable(names ...string) (string, error) {
	for _, name := range names {
		if path, err := exec.LookPath(name); err == nil {
			return path, nil
		}
	}
	return "", fmt.Errorf("none of %q is on PATH", names)
}

// Call sends a DevTools command to the page, and decodes its result unless result is nil. Events are discarded.
func (b *Browser) Call(ctx context.Context, method string, parameters map[string]any, result any) error {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.lastRequestID++
	request, err := json.Marshal(struct {
		ID         int            `json:"id"`
		SessionID  string         `json:"sessionId,omitempty"`
		Method     string         `json:"method"`
		Parameters map[string]any `json:"params,omitempty"`
	}{b.lastRequestID, b.sessionID, method, parameters})
	if err != nil {
		return err
	}
	if err := errors.Join(ctx.Err(), b.responsePipe.SetReadDeadline(time.Now().Add(callTimeout))); err != nil {
		return err
	}
	defer context.AfterFunc(ctx, func() { _ = b.responsePipe.SetReadDeadline(time.Now()) })()
	if _, err = b.requestPipe.Write(append(request, 0)); err == nil {
		err = b.readResult(result)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", method, err)
	}
	return nil
}

func (b *Browser) readResult(result any) error {
	for {
		message, err := b.responses.ReadBytes(0)
		if err != nil {
			return err
		}
		var response struct {
			ID     int
			Result json.RawMessage
			Error  *struct{ Message string }
		}
		switch err := json.Unmarshal(message[:len(message)-1], &response); {
		case err != nil:
			return err
		case response.ID != b.lastRequestID:
		case response.Error != nil:
			return errors.New(response.Error.Message)
		case result == nil:
			return nil
		default:
			return json.Unmarshal(response.Result, result)
		}
	}
}
