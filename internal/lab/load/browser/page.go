package browser

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"
)

const pollInterval = 25 * time.Millisecond

// Page is a page of any of the browsers.
type Page interface {
	// Navigate loads url and waits until its scripts have run.
	Navigate(ctx context.Context, url string) error
	// Evaluate runs a JavaScript expression, awaits it if it is a promise, and decodes its value unless result is nil.
	Evaluate(ctx context.Context, expression string, result any) error
	// Close ends the browser's processes and deletes its profile.
	Close()
}

// Navigate implements Page.
func (b *Browser) Navigate(ctx context.Context, url string) error {
	var result struct{ ErrorText string }
	if err := b.Call(ctx, "Page.navigate", map[string]any{"url": url}, &result); err != nil {
		return err
	}
	if result.ErrorText != "" {
		return fmt.Errorf("load %s: %s", url, result.ErrorText)
	}
	return b.WaitUntil(ctx, `document.readyState === "complete"`, callTimeout)
}

// Evaluate implements Page.
func (b *Browser) Evaluate(ctx context.Context, expression string, result any) error {
	var response struct {
		Result           struct{ Value json.RawMessage }
		ExceptionDetails *struct {
			Exception struct{ Description string }
		}
	}
	parameters := map[string]any{"expression": expression, "returnByValue": true, "awaitPromise": true}
	if err := b.Call(ctx, "Runtime.evaluate", parameters, &response); err != nil {
		return err
	}
	if response.ExceptionDetails != nil {
		return fmt.Errorf("evaluate %.200q: %s", expression, response.ExceptionDetails.Exception.Description)
	}
	if result == nil {
		return nil
	}
	return json.Unmarshal(response.Result.Value, result)
}

// WaitUntil polls a JavaScript expression until it, or the value of its promise, is truthy.
func (b *Browser) WaitUntil(ctx context.Context, expression string, timeout time.Duration) error {
	return WaitUntil(ctx, b, expression, timeout)
}

// WaitUntil is Browser.WaitUntil for any page.
func WaitUntil(ctx context.Context, page Page, expression string, timeout time.Duration) error {
	for deadline := time.Now().Add(timeout); time.Now().Before(deadline); time.Sleep(pollInterval) {
		var isTrue bool
		if err := page.Evaluate(ctx, "Promise.resolve(("+expression+")).then(Boolean)", &isTrue); err != nil || isTrue {
			return err
		}
	}
	return fmt.Errorf("%s is still false after %v", expression, timeout)
}

// AddStartScript makes each later document run source before its own scripts.
func (b *Browser) AddStartScript(ctx context.Context, source string) error {
	return errors.Join(b.Call(ctx, "Page.enable", nil, nil), b.Call(ctx, "Page.addScriptToEvaluateOnNewDocument", map[string]any{"source": source}, nil))
}

// SetViewport sets the page's size in CSS pixels.
func (b *Browser) SetViewport(ctx context.Context, width, height int) error {
	parameters := map[string]any{"width": width, "height": height, "deviceScaleFactor": 1, "mobile": false}
	return b.Call(ctx, "Emulation.setDeviceMetricsOverride", parameters, nil)
}

// CaptureScreenshot returns the viewport as a PNG file.
func (b *Browser) CaptureScreenshot(ctx context.Context) ([]byte, error) {
	var result struct{ Data []byte }
	err := b.Call(ctx, "Page.captureScreenshot", nil, &result)
	return result.Data, err
}
