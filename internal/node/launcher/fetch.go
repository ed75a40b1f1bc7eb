package launcher

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
)

// FetchBody sends a GET request and returns the body of a 200 response. Any other status is an error.
func FetchBody(ctx context.Context, client *http.Client, url string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	response, err := client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		reason, _ := io.ReadAll(io.LimitReader(response.Body, 256)) // The status is reported in any case.
		return nil, fmt.Errorf("GET %s: %s: %s", url, response.Status, bytes.TrimSpace(reason))
	}
	return io.ReadAll(response.Body)
}
