package admin

import (
	"context"
	"fmt"
	"net/http"
	"time"
	"unicode/utf8"
)

// DefaultCaptionDuration applies to a request without DurationSeconds.
const DefaultCaptionDuration = 3 * time.Second

// CreateCaptionRequest is the body of POST /v1/channels/{name}/captions.
type CreateCaptionRequest struct {
	Text            string   `json:"text"`
	DurationSeconds *float64 `json:"duration_seconds,omitempty"`
	// StartDate is the capture time of the caption's first frame, as in RFC 3339. The default is that of the first frame that no viewer has.
	StartDate string `json:"start_date,omitempty"`
	// Language is a BCP 47 tag. A broadcast has one.
	Language string `json:"language,omitempty"`
	// RequestID, unless it is empty, makes a repetition of the request return the same caption.
	RequestID string `json:"request_id,omitempty"`
}

// Caption is a committed caption. Its dates are capture dates, as in playlists.
type Caption struct {
	Text      string    `json:"text"`
	StartDate time.Time `json:"start_date"`
	EndDate   time.Time `json:"end_date"`
	Language  string    `json:"language"`
	// IsPending reports that viewers get the caption, but that it would not outlast the loss of the channel's stores.
	IsPending bool `json:"pending,omitempty"`
}

// CreateCaption adds a caption to a live channel.
func (c *Client) CreateCaption(ctx context.Context, name string, request CreateCaptionRequest) (Caption, error) {
	if !utf8.ValidString(request.Text) { // encoding/json would replace it without an error.
		return Caption{}, fmt.Errorf("caption text is %.80q, expected UTF-8", request.Text)
	}
	return callAPI[Caption](ctx, c, http.MethodPost, buildChannelPath(name)+"/captions", request)
}
