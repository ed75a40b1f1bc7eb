package httpserver

import (
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"vaselka/internal/transport/clientshare"
)

// forwardedTLSPattern matches a Forwarded field (RFC 7239) whose first element, which describes the client, names https.
var forwardedTLSPattern = regexp.MustCompile(`(?i)^([^,]*;)?\s*proto="?https\b`)

// Request holds what a handler needs of a request. Request bodies are discarded.
type Request struct {
	Method string
	// Path and Query are as the client sent them, without percent-decoding.
	Path  string
	Query string
	// These are header field values. Repeated fields are joined with commas, as are the four CMCD fields.
	AcceptEncoding string
	Range          string
	CMCD           string
	IfNoneMatch    string
	IfRange        string
	UserAgent      string
	CDNSecret      string
	VerifierSecret string
	Origin         string
	ForwardedFor   string
	IsTLS, IsHTTP2 bool
	// IsForwardedTLS means that X-Forwarded-Proto or Forwarded names https. Any client can send those.
	IsForwardedTLS bool
	// HasPlaybackSession reports X-Playback-Session-Id, which Apple's player sends also from within Safari.
	HasPlaybackSession bool
	// HasIcyMetadata reports Icy-MetaData, which libavformat sends under any User-Agent.
	HasIcyMetadata bool
	// IsHTTP10 means that the client cannot tell the end of a streamed body from a failure of the server.
	IsHTTP10 bool
	// The request reached this machine between EarliestArrival and LatestArrival.
	EarliestArrival time.Time
	LatestArrival   time.Time

	// Client is for an Endpoint that shares a limited resource. The session that dispatches to it sets this.
	Client clientshare.Client

	contentLengths []string
	// joined holds the lists of the fields that were repeated.
	joined struct{ acceptEncoding, ranges, cmcd, ifNoneMatch, forwardedFor strings.Builder }
}

// setTarget returns false unless target is in origin form, absolute form or asterisk form.
func (r *Request) setTarget(target string) bool {
	for index := range len(target) {
		if target[index] <= ' ' || target[index] == 0x7f {
			return false
		}
	}
	r.Path, r.Query, _ = strings.Cut(target, "?")
	if strings.HasPrefix(r.Path, "/") || target == "*" {
		return true
	}
	scheme, remainder, isAbsolute := strings.Cut(r.Path, "://")
	r.Path = "/"
	if start := strings.IndexByte(remainder, '/'); start >= 0 {
		r.Path = remainder[start:]
	}
	return isAbsolute && (strings.EqualFold(scheme, "http") || strings.EqualFold(scheme, "https"))
}

// addField keeps the header field if Request has a member for it. name is in lower case.
func (r *Request) addField(name, value string) {
	switch name {
	case "accept-encoding":
		r.AcceptEncoding = joinValues(&r.joined.acceptEncoding, r.AcceptEncoding, value)
	case "content-length":
		r.contentLengths = append(r.contentLengths, value)
	case "if-none-match":
		r.IfNoneMatch = joinValues(&r.joined.ifNoneMatch, r.IfNoneMatch, value)
	case "icy-metadata":
		r.HasIcyMetadata = true
	case "if-range":
		r.IfRange = value
	case "user-agent":
		r.UserAgent = value
	case "vaselka-cdn-secret":
		r.CDNSecret = value
	case "vaselka-verifier-secret":
		r.VerifierSecret = value
	case "x-playback-session-id":
		r.HasPlaybackSession = true
	case "origin":
		r.Origin = value
	case "x-forwarded-for":
		r.ForwardedFor = joinValues(&r.joined.forwardedFor, r.ForwardedFor, value)
	case "x-forwarded-proto":
		r.IsForwardedTLS = r.IsForwardedTLS || strings.HasPrefix(strings.ToLower(value), "https")
	case "forwarded":
		r.IsForwardedTLS = r.IsForwardedTLS || forwardedTLSPattern.MatchString(value)
	case "range":
		r.Range = joinValues(&r.joined.ranges, r.Range, value)
	case "cmcd-object", "cmcd-request", "cmcd-session", "cmcd-status":
		r.CMCD = joinValues(&r.joined.cmcd, r.CMCD, value)
	}
}

// parseContentLength returns -1 if there is no such field. Repeated fields must be equal (RFC 9110 section 8.6).
func (r *Request) parseContentLength() (size int64, isValid bool) {
	if r.contentLengths == nil {
		return -1, true
	}
	value, err := strconv.ParseUint(r.contentLengths[0], 10, 63)
	if r.contentLengths = slices.Compact(r.contentLengths); err != nil || len(r.contentLengths) > 1 {
		return -1, false
	}
	return int64(value), true
}

// joinValues appends value to list in amortized time of len(value). builder is empty or holds list.
func joinValues(builder *strings.Builder, list, value string) string {
	if list == "" {
		return value
	}
	if builder.Len() == 0 {
		builder.Grow(2 * (len(list) + len(value)))
		builder.WriteString(list)
	}
	builder.WriteByte(',')
	builder.WriteString(value)
	return builder.String()
}

// AcceptsEncoding reports whether the client accepts a content coding, such as "gzip".
func (r *Request) AcceptsEncoding(coding string) bool {
	for element := range strings.SplitSeq(r.AcceptEncoding, ",") {
		name, weight, hasWeight := strings.Cut(element, ";")
		if strings.EqualFold(strings.TrimSpace(name), coding) {
			return !hasWeight || strings.ContainsAny(weight, "123456789")
		}
	}
	return false
}
