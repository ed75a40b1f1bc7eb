package browser

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"syscall"

	"github.com/cenkalti/backoff/v5"
)

// webKitScript starts an X server on a free display, and then the driver with the script's arguments. WebKitGTK has no
// headless mode.
const webKitScript = `Xvfb -displayfd 1 -nolisten unix -screen 0 800x600x24 | { read -r number && DISPLAY=:$number exec "$@"; }`

// WebKit is a WebKitGTK process with one page, driven through WebDriver. It shares Safari's page engine, but decodes
// with GStreamer. It accepts any certificate.
type WebKit struct {
	command          *exec.Cmd
	profileDirectory string
	sessionURL       string
}

// StartWebKit starts the WebKitWebDriver and the Xvfb on PATH, with an empty profile.
func StartWebKit(ctx context.Context) (*WebKit, error) {
	webKit := new(WebKit)
	err := webKit.startProcess()
	if err == nil {
		err = webKit.openSession(ctx)
	}
	if err != nil {
		webKit.Close()
		return nil, fmt.Errorf("start WebKit: %w", err)
	}
	return webKit, nil
}

func (w *WebKit) startProcess() error {
	executable, err := findExecutable("WebKitWebDriver")
	if err != nil {
		return err
	}
	if w.profileDirectory, err = os.MkdirTemp("", "vaselka-webkit-"); err != nil {
		return err
	}
	// The driver cannot select its own port.
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	listener.Close()
	w.sessionURL = fmt.Sprintf("http://%v/session", listener.Addr())
	w.command = exec.Command("sh", "-c", webKitScript, "sh", executable, "--host=127.0.0.1", fmt.Sprint("--port=", listener.Addr().(*net.TCPAddr).Port))
	// Without a GPU, GStreamer's upload to software OpenGL fails in some seeks.
	w.command.Env = append(os.Environ(), "WEBKIT_GST_DISABLE_GL_SINK=1", "XDG_CACHE_HOME="+w.profileDirectory, "XDG_DATA_HOME="+w.profileDirectory)
	w.command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	return w.command.Start()
}

func (w *WebKit) openSession(ctx context.Context) error {
	capabilities := map[string]any{"alwaysMatch": map[string]any{"acceptInsecureCerts": true, "pageLoadStrategy": "eager"}}
	sessionID, err := backoff.Retry(ctx, func() (sessionID string, err error) {
		err = w.call(ctx, "", map[string]any{"capabilities": capabilities}, &struct{ SessionID *string }{&sessionID})
		return sessionID, err
	}, backoff.WithBackOff(backoff.NewConstantBackOff(pollInterval)), backoff.WithMaxElapsedTime(callTimeout))
	w.sessionURL += "/" + sessionID
	return err
}

// Close ends the browser's processes and deletes its profile.
func (w *WebKit) Close() { removeBrowser(w.command, w.profileDirectory) }

// Navigate implements Page.
func (w *WebKit) Navigate(ctx context.Context, url string) error {
	return w.call(ctx, "/url", map[string]any{"url": url}, nil)
}

// Evaluate implements Page.
func (w *WebKit) Evaluate(ctx context.Context, expression string, result any) error {
	if err := w.call(ctx, "/execute/sync", map[string]any{"script": "return (" + expression + ")", "args": []any{}}, result); err != nil {
		return fmt.Errorf("evaluate %.200q: %w", expression, err)
	}
	return nil
}

// call posts a command to a path below the session, and decodes its value unless result is nil.
func (w *WebKit) call(ctx context.Context, path string, parameters map[string]any, result any) error {
	body, err := json.Marshal(parameters)
	if err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, w.sessionURL+path, bytes.NewReader(body))
	if err != nil {
		return err
	}
	response, err := (&http.Client{Timeout: callTimeout}).Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	var message struct{ Value json.RawMessage }
	switch err := json.NewDecoder(response.Body).Decode(&message); {
	case response.StatusCode != http.StatusOK:
		return fmt.Errorf("POST /session%s: %s: %s", path, response.Status, message.Value)
	case err != nil || result == nil:
		return err
	default:
		return json.Unmarshal(message.Value, result)
	}
}
