package browser

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/cenkalti/backoff/v5"
	"github.com/gorilla/websocket"
)

// firefoxPreferences allow autoplay, and keep Firefox from contacting its vendor.
const firefoxPreferences = `user_pref("media.autoplay.default", 0);
user_pref("network.dns.disabled", true);
`

// Firefox is a headless Firefox process with one page, driven through WebDriver BiDi. It accepts any certificate, and
// resolves no host name. Its methods must be called from one goroutine.
type Firefox struct {
	command          *exec.Cmd
	profileDirectory string
	connection       *websocket.Conn
	contextID        string
	lastRequestID    int
}

// StartFirefox starts the Firefox on PATH with an empty profile. extraPreferences are lines of its user.js.
func StartFirefox(ctx context.Context, extraPreferences ...string) (*Firefox, error) {
	firefox := new(Firefox)
	err := firefox.startProcess(firefoxPreferences + strings.Join(extraPreferences, "\n"))
	if err == nil {
		err = firefox.openSession(ctx)
	}
	if err != nil {
		firefox.Close()
		return nil, fmt.Errorf("start Firefox: %w", err)
	}
	return firefox, nil
}

func (f *Firefox) startProcess(preferences string) error {
	executable, err := findExecutable("firefox", "firefox-esr")
	if err != nil {
		return err
	}
	if f.profileDirectory, err = os.MkdirTemp("", "vaselka-firefox-"); err != nil {
		return err
	}
	if err := os.WriteFile(filepath.Join(f.profileDirectory, "user.js"), []byte(preferences), 0o600); err != nil {
		return err
	}
	f.command = exec.Command(executable, "--headless", "--no-remote", "--profile", f.profileDirectory, "--remote-debugging-port", "0")
	f.command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	return f.command.Start()
}

func (f *Firefox) openSession(ctx context.Context) (err error) {
	f.connection, err = backoff.Retry(ctx, func() (*websocket.Conn, error) {
		var server struct {
			Port int `json:"ws_port"`
		}
		text, err := os.ReadFile(filepath.Join(f.profileDirectory, "WebDriverBiDiServer.json"))
		if err := errors.Join(err, json.Unmarshal(text, &server)); err != nil {
			return nil, err
		}
		//nolint:bodyclose // The dialer closes the response.
		connection, _, err := new(websocket.Dialer).DialContext(ctx, fmt.Sprintf("ws://127.0.0.1:%d/session", server.Port), nil)
		return connection, err
	}, backoff.WithBackOff(backoff.NewConstantBackOff(pollInterval)), backoff.WithMaxElapsedTime(callTimeout))
	if err != nil {
		return err
	}
	capabilities := map[string]any{"alwaysMatch": map[string]any{"acceptInsecureCerts": true}}
	if err := f.call(ctx, "session.new", map[string]any{"capabilities": capabilities}, nil); err != nil {
		return err
	}
	return f.call(ctx, "browsingContext.create", map[string]any{"type": "tab"}, &struct{ Context *string }{&f.contextID})
}

// Close ends the browser's processes and deletes its profile.
func (f *Firefox) Close() {
	if f.connection != nil {
		f.connection.Close()
	}
	removeBrowser(f.command, f.profileDirectory)
}

// Navigate implements Page.
func (f *Firefox) Navigate(ctx context.Context, url string) error {
	return f.call(ctx, "browsingContext.navigate", map[string]any{"context": f.contextID, "url": url, "wait": "interactive"}, nil)
}

// Evaluate implements Page.
func (f *Firefox) Evaluate(ctx context.Context, expression string, result any) error {
	var response struct {
		Result           struct{ Value string }
		ExceptionDetails *struct{ Text string }
	}
	err := f.call(ctx, "script.evaluate", map[string]any{
		"expression": "Promise.resolve((" + expression + ")).then(JSON.stringify)", "awaitPromise": true,
		"target": map[string]any{"context": f.contextID},
	}, &response)
	if response.ExceptionDetails != nil {
		err = fmt.Errorf("evaluate %.200q: %s", expression, response.ExceptionDetails.Text)
	}
	if err != nil || result == nil {
		return err
	}
	return json.Unmarshal([]byte(response.Result.Value), result)
}

// call subscribes to no event, so the next message is the response.
func (f *Firefox) call(ctx context.Context, method string, parameters map[string]any, result any) error {
	f.lastRequestID++
	response := struct {
		Error, Message string
		Result         any
	}{Result: result}
	err := errors.Join(ctx.Err(), f.connection.SetReadDeadline(time.Now().Add(callTimeout)),
		f.connection.WriteJSON(map[string]any{"id": f.lastRequestID, "method": method, "params": parameters}))
	if err == nil {
		err = f.connection.ReadJSON(&response)
	}
	if response.Error != "" {
		err = fmt.Errorf("%s: %s", response.Error, response.Message)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", method, err)
	}
	return nil
}
