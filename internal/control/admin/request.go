package admin

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptrace"
	"slices"
	"strings"
	"time"
)

const (
	// maxRedirectCount is net/http's default.
	maxRedirectCount = 10
	// probeTimeout counts from the first connection. It is what a command loses while no node reaches etcd.
	probeTimeout = 400 * time.Millisecond
	dialTimeout  = 2 * time.Second
	// ProbeChannelName is not a valid name, so only a control node that reaches etcd, and an origin, answers 404 for it.
	ProbeChannelName = "@probe"
)

// PreferAvailableNode moves the first control node that reaches etcd, or else that answers, to the front of URLs. A write cannot
// be repeated at another node after it has failed, so the node is selected before it.
func (c *Client) PreferAvailableNode(ctx context.Context) {
	if len(c.URLs) < 2 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { time.AfterFunc(probeTimeout, cancel) }})
	results := make([]chan availability, len(c.URLs))
	for index, baseURL := range c.URLs {
		results[index] = make(chan availability, 1)
		node := &Client{URLs: []string{baseURL}, Token: c.Token, HTTPClient: c.HTTPClient}
		go func() { results[index] <- node.probeAvailability(ctx) }()
	}
	bestIndex, best := 0, availabilityNone
	for index := 0; index < len(results) && best != availabilityFull; index++ {
		if result := <-results[index]; result > best {
			bestIndex, best = index, result
		}
	}
	c.URLs = slices.Concat(c.URLs[bestIndex:], c.URLs[:bestIndex])
}

type availability int

const (
	availabilityNone availability = iota
	// availabilityWithoutEtcd is that of a node that runs and accepts the token, which is all that an election allows.
	availabilityWithoutEtcd
	availabilityFull
)

func (c *Client) probeAvailability(ctx context.Context) (result availability) {
	for _, path := range []string{"/v1/" + ProbeChannelName, buildChannelPath(ProbeChannelName)} {
		_, err := callAPI[struct{}](ctx, c, http.MethodGet, path, nil)
		refusal, isRefusal := errors.AsType[*Error](err)
		if !isRefusal || refusal.StatusCode != http.StatusNotFound && refusal.StatusCode != http.StatusForbidden {
			break
		}
		result++
	}
	return result
}

// ValidatePath refuses an escaped path that a server or proxy would shorten to that of another resource.
func ValidatePath(path string) error {
	for segment := range strings.SplitSeq(strings.TrimPrefix(path, "/"), "/") {
		if segment == "" || segment == "." || segment == ".." {
			return fmt.Errorf("path %.200q has the segment %q, expected a name or an ID", path, segment)
		}
	}
	return nil
}

// checkRedirect follows only a redirect that repeats the same request at another base URL.
func checkRedirect(request *http.Request, previous []*http.Request) error {
	original := previous[0]
	_, resource, _ := strings.Cut(original.URL.RequestURI(), "/v1/")
	if request.Method != original.Method || !strings.HasSuffix(request.URL.RequestURI(), "/v1/"+resource) || len(previous) >= maxRedirectCount {
		return fmt.Errorf("%s %s got the redirect %q, which does not lead to the same request; use the control node's own URL",
			original.Method, original.URL.Redacted(), request.Response.Status)
	}
	return nil
}

func callAPI[R any](ctx context.Context, client *Client, method, path string, body any) (result R, err error) {
	resource, _, _ := strings.Cut(path, "?")
	if err := ValidatePath(resource); err != nil {
		return result, err
	}
	var data []byte
	if body != nil {
		if data, err = json.Marshal(body); err != nil {
			return result, err
		}
	}
	err = errors.New("the list of admin URLs is empty")
	for _, baseURL := range client.URLs {
		if scheme, _, _ := strings.Cut(strings.ToLower(baseURL), "://"); scheme != "http" && scheme != "https" {
			return result, fmt.Errorf("admin URL %q must start with http:// or https://", baseURL)
		}
		err = client.sendRequest(ctx, method, strings.TrimSuffix(baseURL, "/")+path, data, &result)
		if !isUnprocessed(err) {
			return result, err
		}
	}
	return result, fmt.Errorf("no control node accepts connections; check that the cluster is running: %w", err)
}

// isUnprocessed reports whether a request may go to another node. Any other failure may follow a write that was applied.
func isUnprocessed(err error) bool {
	failure, isNetwork := errors.AsType[*net.OpError](err)
	refusal, isRefusal := errors.AsType[*Error](err)
	return isNetwork && failure.Op == "dial" || isRefusal && refusal.IsStarting
}

func (c *Client) sendRequest(ctx context.Context, method, target string, body []byte, result any) error {
	request, err := http.NewRequestWithContext(ctx, method, target, bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("Authorization", "Bearer "+c.Token)
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set("User-Agent", "vaselka")
	response, err := c.HTTPClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	switch _, hasNoResult := result.(*struct{}); {
	case response.StatusCode >= http.StatusBadRequest, response.StatusCode == http.StatusAccepted && hasNoResult:
		refusal := &Error{StatusCode: response.StatusCode, Message: fmt.Sprintf("%s %s: %s", method, target, response.Status)}
		_ = json.NewDecoder(response.Body).Decode(refusal) // A proxy's error page keeps the message above.
		return refusal
	case response.StatusCode == http.StatusAccepted:
		return cmp.Or(json.NewDecoder(response.Body).Decode(result), ErrPending)
	case response.StatusCode == http.StatusNoContent:
		return nil
	}
	return json.NewDecoder(response.Body).Decode(result)
}
