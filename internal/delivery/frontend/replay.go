package frontend

import (
	"net/http"
	"strings"
	"time"

	"vaselka/internal/delivery/token"
	"vaselka/internal/transport/clientshare"
	"vaselka/internal/transport/httpserver"
)

// ReplayPathPrefix precedes the channel name in the path of every resource of a recording.
const ReplayPathPrefix = "/replay/"

// ClipName is the only resource of a recording whose body is streamed.
const ClipName = "clip.mp4"

// ReasonNotRecorded is the value of ReasonHeader in a 404 for a recording.
const ReasonNotRecorded = "not-recorded"

var (
	// NoArchiveResponse answers a request for a recording at a node that has no archive.
	NoArchiveResponse = NewNotFound(ReasonNotRecorded, "this node serves no recordings, because it has no --archive-url")
	// StaleCatalogResponse answers a request for a recording at a node that may have missed a deletion or a change of access.
	StaleCatalogResponse = NewRetryLater(ReasonUnconfirmed, "this node cannot confirm the channel's access rules")
	// RouterReplayOverloadedResponse answers a request for a recording that has yielded to other clients at a router.
	RouterReplayOverloadedResponse = NewRetryLater(ReasonOverloaded, "this router has too many requests for recordings")
	// NoSuchChannelResponse answers a request for a recording of a channel that is not in the catalog.
	NoSuchChannelResponse = NewNotFound(ReasonNoSuchChannel, "the channel does not exist")
)

// ParseReplayPath parses /t/{Token}/replay/{Channel}/{Resource}, in which the token is optional.
func ParseReplayPath(path string) Target {
	tokenText, path := token.CutPathPrefix(path)
	channel, resource, _ := strings.Cut(strings.TrimPrefix(path, ReplayPathPrefix), "/")
	return Target{Token: tokenText, Channel: channel, Resource: resource, IsReplay: true}
}

// ReplayRequest is an authorized request for a resource of a recording.
type ReplayRequest struct {
	ChannelID uint64
	// Resource starts with the broadcast's ID.
	Resource, Query, Range, IfRange, UserAgent string
	IsHead, AcceptsGzip                        bool
	// IsMediaLibrary identifies a player such as ffmpeg or mpv. LacksAcceptEncoding rules out a browser, whatever UserAgent says.
	IsMediaLibrary, LacksAcceptEncoding bool
	// Client has a share of the worker's limited resources. A router does not set it.
	Client clientshare.Client
	// CheckAccess returns a refusal if the authorization no longer holds, and otherwise nil. It must be called on the request's worker.
	CheckAccess func() *httpserver.Response
}

// NewReplayRequest copies what is needed of request, which its handler must not keep.
func NewReplayRequest(request *httpserver.Request, target Target, channelID uint64) ReplayRequest {
	return ReplayRequest{
		ChannelID: channelID, Resource: target.Resource, Query: request.Query, Range: request.Range, IfRange: request.IfRange, UserAgent: request.UserAgent,
		IsHead: request.Method == http.MethodHead, AcceptsGzip: request.AcceptsEncoding("gzip"),
		IsMediaLibrary: request.HasIcyMetadata || IsFFmpeg(request.UserAgent), LacksAcceptEncoding: request.AcceptEncoding == "",
	}
}

// ReplayWorker serves recordings on one worker of an edge. Its methods must be called on that worker, and do not block.
type ReplayWorker interface {
	// ServeRequest returns an immediate response, or nil once it has taken over the stream.
	ServeRequest(stream httpserver.Stream, request ReplayRequest) *httpserver.Response
	Tick(now time.Time)
}
