package router

import (
	"net/http"
	"time"

	"vaselka/internal/delivery/frontend"
	"vaselka/internal/transport/httpserver"
)

const (
	thumbnailName = "thumbnail.jpg"
	// thumbnailLifetime outlasts a host's reconnection.
	thumbnailLifetime = 15 * time.Second
)

var (
	thumbnailHead = httpserver.NewHead(http.StatusOK, []httpserver.Field{
		frontend.AllowOriginField, {Name: "Content-Type", Value: "image/jpeg"}, {Name: "Cache-Control", Value: "max-age=2"},
	})
	noThumbnailResponse = frontend.NewError(http.StatusNotFound, "the channel has no thumbnail: it is not broadcasting, or not transcoded")
)

type thumbnailKey struct {
	channel   string
	channelID uint64
}

// SetThumbnail replaces a channel's thumbnail with a JPEG image.
func (r *Router) SetThumbnail(channel string, channelID uint64, image []byte) {
	key, response := thumbnailKey{channel, channelID}, thumbnailHead.NewResponse(image)
	r.thumbnails.Store(key, response)
	time.AfterFunc(thumbnailLifetime, func() { r.thumbnails.CompareAndDelete(key, response) })
}

func (r *Router) findThumbnail(channel string) *httpserver.Response {
	response, isFound := r.thumbnails.Load(thumbnailKey{channel, r.config.CachedChannelID(channel)})
	if isFound && len(r.config.CachedLadder(channel)) > 0 {
		return response.(*httpserver.Response)
	}
	return noThumbnailResponse
}
