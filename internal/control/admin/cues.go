package admin

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"time"
	"unicode/utf8"
)

// CueAttributes maps the names of a cue's attributes to their values.
type CueAttributes map[string]string

// validateCueText refuses invalid UTF-8, which encoding/json would replace without an error.
func validateCueText(id string, attributes CueAttributes) error {
	if !utf8.ValidString(id) {
		return fmt.Errorf("cue ID is %.80q, expected UTF-8", id)
	}
	for name, value := range attributes {
		if !utf8.ValidString(value) {
			return fmt.Errorf("cue attribute %.80q is %.80q, expected UTF-8", name, value)
		}
	}
	return nil
}

// CreateCueRequest is the body of POST /v1/channels/{name}/cues.
type CreateCueRequest struct {
	ID string `json:"id"`
	// StartDate is the capture time of the cue's first frame, as in RFC 3339. The default is the time of the request.
	StartDate  string        `json:"start_date,omitempty"`
	Attributes CueAttributes `json:"attributes,omitempty"`
}

// UpdateCueRequest is the body of PATCH /v1/channels/{name}/cues/{id}. An empty value removes its attribute.
type UpdateCueRequest struct {
	Attributes CueAttributes `json:"attributes"`
	// Sequence, from 1, makes the update safe to repeat: a cue takes only an update whose Sequence exceeds those of its earlier ones.
	Sequence *int64 `json:"sequence,omitempty"`
}

// Cue is a committed cue. Its dates are capture dates, as in playlists.
type Cue struct {
	ID        string    `json:"id"`
	Revision  int       `json:"revision"`
	StartDate time.Time `json:"start_date"`
	// UpdateDate is the start of a revision above 1.
	UpdateDate time.Time `json:"update_date,omitzero"`
	// EndDate is the planned end, unless EndReason is set.
	EndDate    time.Time     `json:"end_date"`
	EndReason  string        `json:"end_reason,omitempty"`
	Attributes CueAttributes `json:"attributes,omitempty"`
	// IsPending reports that viewers get the change, but that it would not outlast the loss of the channel's stores.
	IsPending bool `json:"pending,omitempty"`
}

// CueList is the response of GET /v1/channels/{name}/cues.
type CueList struct {
	Cues []Cue `json:"cues"`
}

// CreateCue starts a cue in a live channel.
func (c *Client) CreateCue(ctx context.Context, name string, request CreateCueRequest) (Cue, error) {
	if err := validateCueText(request.ID, request.Attributes); err != nil {
		return Cue{}, err
	}
	return callAPI[Cue](ctx, c, http.MethodPost, buildChannelPath(name)+"/cues", request)
}

// ListCues returns a channel's running cues.
func (c *Client) ListCues(ctx context.Context, name string) (CueList, error) {
	return callAPI[CueList](ctx, c, http.MethodGet, buildChannelPath(name)+"/cues", nil)
}

// UpdateCue sets attributes of a running cue.
func (c *Client) UpdateCue(ctx context.Context, name, cueID string, attributes CueAttributes) (Cue, error) {
	if err := validateCueText(cueID, attributes); err != nil {
		return Cue{}, err
	}
	return callAPI[Cue](ctx, c, http.MethodPatch, buildCuePath(name, cueID), UpdateCueRequest{Attributes: attributes})
}

// EndCue ends a cue. reason is "sold-out" or "withdrawn".
func (c *Client) EndCue(ctx context.Context, name, cueID, reason string) error {
	_, err := callAPI[struct{}](ctx, c, http.MethodDelete, buildCuePath(name, cueID)+"?reason="+url.QueryEscape(reason), nil)
	return err
}

func buildCuePath(name, cueID string) string {
	return buildChannelPath(name) + "/cues/" + url.PathEscape(cueID)
}
