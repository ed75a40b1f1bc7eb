package ingest

import (
	"cmp"
	"context"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/json"
	"fmt"
	"image"
	"io"
	"mime"
	"net/http"
	"strconv"
	"strings"
	"time"

	"vaselka/internal/media"
	"vaselka/internal/origin/native"
)

const (
	whipPath = "/whip"
	// maxOfferSize is about eight times the offer of a browser.
	maxOfferSize = 64 << 10
	sdpType      = "application/sdp"
	fragmentType = "application/trickle-ice-sdpfrag"
)

// isWHIPRequest leaves /whip/KEY to the fragmented MP4 of a channel that is named whip.
func isWHIPRequest(request *http.Request) bool {
	path := strings.TrimSuffix(request.URL.Path, "/")
	return path == whipPath || strings.HasPrefix(path, whipPath+"/") && request.Method != http.MethodPut && request.Method != http.MethodPost
}

// serveWHIPRequest answers one request of RFC 9725, and reports whether the connection can carry another.
func (s *Server) serveWHIPRequest(ctx context.Context, stream *adapterConn, request *http.Request) (isReusable bool) {
	sendContinue(stream, request)
	var response *httpResponse
	if body, err := io.ReadAll(io.LimitReader(request.Body, maxOfferSize+1)); err != nil {
		return false
	} else if len(body) > maxOfferSize {
		response = buildRefusalResponse(native.NewRefusal(native.ReasonInvalidInput, "the body exceeds %d bytes", maxOfferSize))
		response.Close = true
		defer stream.linger()
	} else {
		response = s.answerWHIPRequest(ctx, stream, request, body)
	}
	// The stream key authorizes a request, and no cookie does, so any site may send one.
	response.Header.Set("Access-Control-Allow-Origin", "*")
	response.Header.Set("Access-Control-Expose-Headers", "ETag, Location")
	response.Request, response.Close = request, response.Close || request.Close
	_ = stream.SetDeadline(time.Now().Add(handshakeTimeout)) // Write reports a closed socket.
	return writeResponse(stream, response) == nil && !response.Close
}

func (s *Server) answerWHIPRequest(ctx context.Context, stream *adapterConn, request *http.Request, body []byte) *httpResponse {
	id, isReport := strings.CutSuffix(strings.Trim(strings.TrimPrefix(request.URL.Path, whipPath), "/"), "/report")
	value, isFound := s.whipSessions.Load(id)
	session, _ := value.(*whipSession)
	switch refusal, isRefused := s.whipRefusals.Load(id); {
	case request.Method == http.MethodOptions:
		return buildResponse(http.StatusOK, "", http.Header{
			"Accept-Post": {sdpType}, "Access-Control-Allow-Methods": {"GET, POST, PATCH, DELETE"},
			"Access-Control-Allow-Headers": {"Authorization, *"}, "Access-Control-Max-Age": {"86400"},
		})
	case isReport && isRefused:
		return buildJSONResponse(whipReport{Refusal: refusal.(*native.Refusal).Error()})
	case id != "" && !isFound:
		return buildTextResponse(http.StatusNotFound, "the WHIP session does not exist")
	case isReport:
		session.reportTime.Store(new(time.Now()))
		return buildJSONResponse(s.buildWHIPReport(session))
	case request.Method == http.MethodGet && id == "" && (s.CheckIsolation() != nil || s.getDrainContext().Err() != nil):
		return buildTextResponse(http.StatusServiceUnavailable, "unavailable: the node accepts no hosts")
	case request.Method == http.MethodGet:
		return buildResponse(http.StatusNoContent, "", http.Header{})
	case id == "" && isEndRequest(request):
		return s.answerWHIPEnd(ctx, stream, request)
	case id == "":
		return s.answerWHIPOffer(ctx, stream, request, body)
	case subtle.ConstantTimeCompare([]byte(readBearerToken(request)), []byte(session.host.encoder.streamKey)) == 0:
		return buildRefusalResponse(native.NewRefusal(native.ReasonUnauthorized, "the bearer token is not the session's stream key"))
	case request.Method == http.MethodDelete:
		return s.answerWHIPDelete(ctx, session, request)
	case request.Method == http.MethodPatch:
		return session.answerPatch(request, body)
	}
	return buildResponse(http.StatusMethodNotAllowed, "", http.Header{"Allow": {"GET, PATCH, DELETE, OPTIONS"}})
}

func (s *Server) answerWHIPOffer(ctx context.Context, stream *adapterConn, request *http.Request, offer []byte) *httpResponse {
	if request.Method != http.MethodPost {
		return buildResponse(http.StatusMethodNotAllowed, "", http.Header{"Allow": {"GET, POST, OPTIONS"}})
	} else if response := checkContentType(request, sdpType); response != nil {
		return response
	}
	presented := credentials{channel: request.URL.Query().Get("channel"), streamKey: readBearerToken(request), query: request.URL.RawQuery}
	identity, refusal := readIdentity(request)
	if refusal != nil {
		return buildRefusalResponse(refusal)
	}
	pictureSize, refusal := readPictureSize(request)
	if refusal != nil {
		return buildRefusalResponse(refusal)
	}
	session, answer, refusal := s.startWHIPSession(ctx, stream, presented, offer, identity, pictureSize)
	if refusal != nil {
		return buildRefusalResponse(refusal)
	}
	return buildResponse(http.StatusCreated, answer, http.Header{
		"Content-Type": {sdpType}, "ETag": {session.updateEntityTag(answer)}, "Location": {whipPath + "/" + session.id},
	})
}

// readIdentity returns the broadcast that a request's query continues.
func readIdentity(request *http.Request) (identity native.Identity, _ *native.Refusal) {
	query := request.URL.Query()
	id, err := strconv.ParseUint(cmp.Or(query.Get("broadcast_id"), "0"), 16, 64)
	if err != nil {
		return identity, native.NewRefusal(native.ReasonInvalidInput, "broadcast_id is %.40q, expected 16 hexadecimal digits", query.Get("broadcast_id"))
	}
	return native.Identity{ContinuesBroadcast: id != 0 || query.Get("continue_broadcast") == "true", BroadcastID: media.TimelineID(id)}, nil
}

// readPictureSize returns the size that a request's query declares, or zero.
func readPictureSize(request *http.Request) (size image.Point, _ *native.Refusal) {
	text := cmp.Or(request.URL.Query().Get("picture_size"), "0x0")
	widthText, heightText, _ := strings.Cut(text, "x")
	width, widthError := strconv.ParseUint(widthText, 10, 16)
	height, heightError := strconv.ParseUint(heightText, 10, 16)
	if widthError != nil || heightError != nil {
		return size, native.NewRefusal(native.ReasonInvalidInput, "picture_size is %.40q, expected WIDTHxHEIGHT, such as 1280x720", text)
	}
	return image.Pt(int(width), int(height)), nil
}

func isEndRequest(request *http.Request) bool {
	return request.Method == http.MethodDelete && request.URL.Query().Get("end_broadcast") == "true"
}

// answerWHIPDelete leaves the broadcast open by default, because a sender that reconnects deletes its old session too.
func (s *Server) answerWHIPDelete(ctx context.Context, session *whipSession, request *http.Request) *httpResponse {
	ctx, cancel := context.WithTimeout(ctx, adapterSilenceTimeout)
	defer cancel()
	if !isEndRequest(request) {
		session.Close(io.EOF)
		<-session.ended
		return buildResponse(http.StatusOK, "", http.Header{})
	}
	session.Close(errEndOfBroadcast)
	<-session.ended
	return s.endBroadcast(ctx, session.host.encoder, session.host.identity)
}

// answerWHIPEnd ends a broadcast for a host whose session is gone, or is on a node that has failed.
func (s *Server) answerWHIPEnd(ctx context.Context, stream *adapterConn, request *http.Request) *httpResponse {
	identity, refusal := readIdentity(request)
	if refusal != nil {
		return buildRefusalResponse(refusal)
	}
	slot := s.sockets.add(stream.RemoteAddr(), func() { _ = stream.Close() })
	defer slot.release()
	presented := credentials{channel: request.URL.Query().Get("channel"), streamKey: readBearerToken(request), query: request.URL.RawQuery}
	encoder, refusal := s.authenticate(ctx, client{slot: slot, lacksRequiredTLS: stream.client.lacksRequiredTLS}, presented)
	if refusal != nil {
		return buildRefusalResponse(refusal)
	}
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	return s.endBroadcast(ctx, encoder, identity)
}

// endBroadcast answers 200 only once etcd has recorded that the broadcast is over.
func (s *Server) endBroadcast(ctx context.Context, encoder credentials, identity native.Identity) *httpResponse {
	config := s.buildPublisherConfig(encoder)
	config.Identity = identity
	if err := native.EndBroadcast(ctx, config); err != nil {
		return buildRefusalResponse(native.GetRefusal(fmt.Errorf("the end of the broadcast is not confirmed: %w", err)))
	}
	return buildResponse(http.StatusOK, "", http.Header{})
}

// answerPatch ignores trickled candidates, because the node learns a sender's addresses from its connectivity checks.
func (s *whipSession) answerPatch(request *http.Request, body []byte) *httpResponse {
	if response := checkContentType(request, fragmentType); response != nil {
		return response
	}
	switch entityTag := request.Header.Get("If-Match"); entityTag {
	case "":
		return buildTextResponse(http.StatusPreconditionRequired, "If-Match is missing")
	case "*", `"*"`, s.entityTag.Load(): // The RFC's example of a restart has the quotes.
	default:
		return buildTextResponse(http.StatusPreconditionFailed, fmt.Sprintf("If-Match is %.60q, expected * or the current ETag", entityTag))
	}
	fragment := s.ApplyFragment(body)
	if fragment == "" {
		return buildResponse(http.StatusNoContent, "", http.Header{})
	}
	return buildResponse(http.StatusOK, fragment, http.Header{"Content-Type": {fragmentType}, "ETag": {s.updateEntityTag(fragment)}})
}

// checkContentType returns nil if the request's body has the expected type.
func checkContentType(request *http.Request, expected string) *httpResponse {
	if mediaType, _, _ := mime.ParseMediaType(request.Header.Get("Content-Type")); mediaType != expected {
		return buildTextResponse(http.StatusUnsupportedMediaType, fmt.Sprintf("Content-Type is %.60q, expected %s", mediaType, expected))
	}
	return nil
}

func readBearerToken(request *http.Request) string {
	if fields := strings.Fields(request.Header.Get("Authorization")); len(fields) == 2 && strings.EqualFold(fields[0], "Bearer") {
		return fields[1]
	}
	return ""
}

// updateEntityTag identifies an ICE session by the description that holds its credentials.
func (s *whipSession) updateEntityTag(description string) string {
	entityTag := fmt.Sprintf(`"%.8x"`, sha256.Sum256([]byte(description)))
	s.entityTag.Store(entityTag)
	return entityTag
}

func buildJSONResponse(report whipReport) *httpResponse {
	body, _ := json.Marshal(report) // Its fields always encode.
	return buildResponse(http.StatusOK, string(body), http.Header{"Content-Type": {"application/json"}, "Cache-Control": {"no-store"}})
}
