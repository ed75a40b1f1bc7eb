// Package hostpage is a host on a phone: Chromium on the host page, with a file as its camera and a shaped uplink.
//
// The top eighth of every picture shows its capture time: the low 16 bits of the Unix time in hundredths of a second,
// as white and black bars with the lowest bit on the left.
package hostpage

import (
	"context"
	_ "embed"
	"fmt"
	"net/netip"
	"os/exec"
	"time"

	"vaselka/internal/lab/load/browser"
	"vaselka/internal/lab/network/shaper/tun"
)

//go:embed phone.js
var phoneScript string

// Host is an open host page.
type Host struct{ *browser.Browser }

// WriteCameraFile converts ffmpeg's input to the raw video at path, which must end with .y4m. The camera repeats it.
func WriteCameraFile(ctx context.Context, path string, inputArguments ...string) error {
	arguments := append(append([]string{"-nostdin", "-loglevel", "error"}, inputArguments...), "-an", "-pix_fmt", "yuv420p", "-y", path)
	if output, err := exec.CommandContext(ctx, "ffmpeg", arguments...).CombinedOutput(); err != nil {
		return fmt.Errorf("ffmpeg: %w: %s", err, output)
	}
	return nil
}

// Open loads a host's link, and waits for the preview. The picture has the size of the video at cameraPath.
func Open(ctx context.Context, url, cameraPath string, extraArguments ...string) (*Host, error) {
	page, err := browser.Start(ctx, append([]string{
		"--use-fake-ui-for-media-stream", "--use-fake-device-for-media-stream", "--use-file-for-fake-video-capture=" + cameraPath,
		"--allow-loopback-in-peer-connection",
	}, extraArguments...)...)
	if err != nil {
		return nil, err
	}
	host := &Host{page}
	if err := host.loadPage(ctx, url); err != nil {
		host.Close()
		return nil, err
	}
	return host, nil
}

func (h *Host) loadPage(ctx context.Context, url string) error {
	if err := h.Call(ctx, "Page.enable", nil, nil); err != nil {
		return err
	}
	if err := h.Call(ctx, "Page.addScriptToEvaluateOnNewDocument", map[string]any{"source": phoneScript}, nil); err != nil {
		return err
	}
	if err := h.Navigate(ctx, url); err != nil {
		return err
	}
	return browser.WaitUntil(ctx, h, `document.querySelector("#live-button:enabled")`, time.Minute)
}

// GoLive presses the page's button.
func (h *Host) GoLive(ctx context.Context) error {
	return h.Evaluate(ctx, `document.getElementById("live-button").click()`, nil)
}

// SetUplink sends the page's new connections to 127.0.0.1 through uplink. Existing ones stay on the previous link, as
// when a phone changes from Wi-Fi to its mobile network.
func (h *Host) SetUplink(ctx context.Context, uplink *tun.Attachment) error {
	address, err := uplink.Translate(netip.MustParseAddrPort("127.0.0.1:0"))
	if err != nil {
		return err
	}
	return h.Evaluate(ctx, fmt.Sprintf("phone.serverAddress = %q", address.Addr()), nil)
}
