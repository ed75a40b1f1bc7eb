// Package control serves the admin API and sends webhooks. It keeps no state of its own, so any control node can
// answer any request.
package control

import (
	"cmp"
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"reflect"
	"strings"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"

	"vaselka/internal/archive"
	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/pki"
	"vaselka/internal/cluster/status"
	"vaselka/internal/control/admin"
	"vaselka/internal/delivery/token"
	"vaselka/internal/origin"
	"vaselka/internal/partlog/replication"
	"vaselka/internal/restream"
)

const (
	maxRequestSize      = 64 << 10
	revokeViewerPattern = "DELETE /v1/channels/{name}/viewers/{id}"
)

// Config holds the dependencies of the API. The caller runs the directory and the tables.
type Config struct {
	// AdminToken has the scope admin.
	AdminToken     string
	ScopedTokens   *metadata.Table[admin.StoredToken]
	Directory      *metadata.Directory
	Roster         *metadata.Roster
	Channels       *metadata.Channels
	States         *replication.States
	UsedCueIDs     *origin.UsedCueIDs
	Pathways       metadata.Pathways
	DrainedRegions metadata.DrainedRegions
	Writers        Writers
	Outputs        *metadata.Outputs
	OutputGuard    restream.Guard
	// CueLimits return an error while a channel's cues must not start or change.
	CueLimits []func(channelName string) error
	// GetReport returns a node's current status report, or nil.
	GetReport func(nodeName string) *status.Report
	// HasExited is status.Collector.HasExited.
	HasExited      func(nodeName string, bootID uint64) bool
	DefragmentEtcd func(context.Context) error
	// VerifyChain returns an error unless the cluster's authority has issued a node certificate.
	VerifyChain func([]*x509.Certificate) error
	// Credentials are this node's. They are nil in tests without certificates.
	Credentials         *pki.Credentials
	RevokedCertificates metadata.RevokedCertificates
	// EtcdMember is nil in tests that run etcd themselves.
	EtcdMember EtcdMember
	// Archive is nil if the cluster records nothing.
	Archive *archive.Archive
	// TokenKeys is nil if playback needs no token.
	TokenKeys *token.Keys
	Logger    *slog.Logger
	// Registerer may be nil.
	Registerer prometheus.Registerer
}

// API is the http.Handler of /v1/.
type API struct {
	Config
	mux           *http.ServeMux
	isServing     atomic.Bool
	revocations   revocationQueues
	witnessRounds witnessRounds
	stalls        stallHistory
}

// noBody is the type of a request or response without a body.
type noBody struct{}

// route is one operation. Its message types let a test compare it with the OpenAPI file.
type route struct {
	pattern                   string
	scope                     admin.Scope
	statusCode                int
	requestType, responseType reflect.Type
	// handle calls authorize once the body has arrived.
	handle func(request *http.Request, authorize func() error) (any, error)
}

func newRoute[Request, Response any](pattern string, scope admin.Scope, statusCode int, handle func(*http.Request, Request) (Response, error)) route {
	return route{
		pattern: pattern, scope: scope, statusCode: statusCode,
		requestType: reflect.TypeFor[Request](), responseType: reflect.TypeFor[Response](),
		handle: func(request *http.Request, authorize func() error) (any, error) {
			body, err := decodeBody[Request](request)
			if err == nil {
				err = authorize()
			}
			if err != nil {
				return nil, err
			}
			if request.Method == http.MethodGet {
				return runQuery(request, func(request *http.Request) (Response, error) { return handle(request, body) })
			}
			return handle(request, body)
		},
	}
}

// newActionRoute returns an operation that has neither a request body nor a response body.
func newActionRoute(pattern string, scope admin.Scope, handle func(*http.Request) error) route {
	return newRoute(pattern, scope, http.StatusNoContent, func(request *http.Request, _ noBody) (noBody, error) { return noBody{}, handle(request) })
}

func (a *API) listRoutes() []route {
	return []route{
		newRoute("GET /v1/channels", admin.ScopeRead, http.StatusOK, a.listChannels),
		newRoute("POST /v1/channels", admin.ScopeChannels, http.StatusCreated, a.createChannel),
		newRoute("GET /v1/channels/{name}", admin.ScopeRead, http.StatusOK, a.channel),
		newRoute("PATCH /v1/channels/{name}", admin.ScopeChannels, http.StatusOK, a.updateSettings),
		newActionRoute("DELETE /v1/channels/{name}", admin.ScopeChannels, a.deleteChannel),
		newRoute("POST /v1/channels/{name}/keys", admin.ScopeChannels, http.StatusCreated, a.createKey),
		newActionRoute("DELETE /v1/channels/{name}/keys/{id}", admin.ScopeChannels, a.revokeKey),
		newActionRoute("POST /v1/channels/{name}/end", admin.ScopeChannels, a.endBroadcast),
		newRoute("GET /v1/channels/{name}/cues", admin.ScopeCues, http.StatusOK, a.listCues),
		newRoute("POST /v1/channels/{name}/cues", admin.ScopeCues, http.StatusCreated, a.createCue),
		newRoute("PATCH /v1/channels/{name}/cues/{id}", admin.ScopeCues, http.StatusOK, a.updateCue),
		newActionRoute("DELETE /v1/channels/{name}/cues/{id}", admin.ScopeCues, a.endCue),
		newRoute("POST /v1/channels/{name}/captions", admin.ScopeCues, http.StatusCreated, a.createCaption),
		newRoute("POST /v1/channels/{name}/tokens", admin.ScopePlayback, http.StatusCreated, a.createToken),
		newRoute("GET /v1/channels/{name}/viewers", admin.ScopePlayback, http.StatusOK, a.listRevokedViewers),
		newActionRoute(revokeViewerPattern, admin.ScopePlayback, a.revokeViewer),
		newActionRoute("PUT /v1/channels/{name}/viewers/{id}", admin.ScopePlayback, a.readmitViewer),
		newRoute("GET /v1/channels/{name}/outputs", admin.ScopeRead, http.StatusOK, a.listOutputs),
		newRoute("POST /v1/channels/{name}/outputs", admin.ScopeChannels, http.StatusCreated, a.createOutput),
		newRoute("GET /v1/channels/{name}/outputs/{id}", admin.ScopeRead, http.StatusOK, a.getOutput),
		newRoute("PATCH /v1/channels/{name}/outputs/{id}", admin.ScopeChannels, http.StatusOK, a.updateOutput),
		newActionRoute("DELETE /v1/channels/{name}/outputs/{id}", admin.ScopeChannels, a.deleteOutput),
		newRoute("GET /v1/channels/{name}/broadcasts", admin.ScopeRead, http.StatusOK, withArchive(a, a.listBroadcasts)),
		newRoute("GET /v1/channels/{name}/broadcasts/{id}", admin.ScopeRead, http.StatusOK, withArchive(a, a.getBroadcast)),
		newRoute("PATCH /v1/channels/{name}/broadcasts/{id}", admin.ScopeChannels, http.StatusOK, withArchive(a, a.updateBroadcast)),
		newRoute("DELETE /v1/channels/{name}/broadcasts/{id}", admin.ScopeChannels, http.StatusNoContent, withArchive(a, a.deleteBroadcast)),
		newRoute("GET /v1/usage", admin.ScopeRead, http.StatusOK, withArchive(a, a.listUsage)),
		newRoute("GET /v1/archive/channels", admin.ScopeRead, http.StatusOK, withArchive(a, a.listArchivedChannels)),
		newRoute("GET /v1/nodes", admin.ScopeRead, http.StatusOK, a.listNodes),
		newActionRoute("DELETE /v1/nodes/{name}", admin.ScopeAdmin, a.removeNode),
		newRoute("GET /v1/revoked-certificates", admin.ScopeAdmin, http.StatusOK, a.listRevokedCertificates),
		newRoute("POST /v1/revoked-certificates", admin.ScopeAdmin, http.StatusNoContent, a.revokeCertificate),
		newRoute("GET /v1/regions", admin.ScopeRead, http.StatusOK, a.listRegions),
		newRoute("PATCH /v1/regions/{name}", admin.ScopeAdmin, http.StatusOK, a.updateRegion),
		newRoute("GET /v1/pathways", admin.ScopeRead, http.StatusOK, a.listPathways),
		newRoute("PATCH /v1/pathways", admin.ScopeAdmin, http.StatusOK, a.updatePathways),
		newActionRoute("POST /v1/etcd/defragment", admin.ScopeAdmin, func(request *http.Request) error { return a.DefragmentEtcd(request.Context()) }),
		newRoute("GET /v1/backup", admin.ScopeAdmin, http.StatusOK, a.backup),
		newRoute("POST /v1/restore", admin.ScopeAdmin, http.StatusOK, a.restoreBackup),
		newRoute("GET /v1/admin-tokens", admin.ScopeAdmin, http.StatusOK, a.listScopedTokens),
		newRoute("POST /v1/admin-tokens", admin.ScopeAdmin, http.StatusCreated, a.createScopedToken),
		newActionRoute("DELETE /v1/admin-tokens/{name}", admin.ScopeAdmin, a.revokeScopedToken),
	}
}

// NewAPI returns the admin API, which refuses requests until StartServing.
func NewAPI(config Config) *API {
	api := &API{Config: config, mux: http.NewServeMux()}
	methodsByPath := make(map[string][]string)
	for _, route := range api.listRoutes() {
		// The ID of a cue or a viewer may be "/", which only a wildcard for the rest of the path matches.
		pattern := strings.NewReplacer("/cues/{id}", "/cues/{id...}", "/viewers/{id}", "/viewers/{id...}").Replace(route.pattern)
		api.mux.HandleFunc(pattern, func(writer http.ResponseWriter, request *http.Request) {
			api.serveRoute(writer, request, route)
		})
		method, path, _ := strings.Cut(pattern, " ")
		methodsByPath[path] = append(methodsByPath[path], method)
	}
	// ServeMux's own errors are plain text, and clients expect JSON.
	for path, methods := range methodsByPath {
		api.mux.HandleFunc(path, func(writer http.ResponseWriter, request *http.Request) {
			allowed := strings.Join(methods, ", ")
			writer.Header().Set("Allow", allowed)
			writeError(writer, newError(http.StatusMethodNotAllowed, "method is %.20q, expected %s", request.Method, allowed))
		})
	}
	api.mux.HandleFunc("/", func(writer http.ResponseWriter, request *http.Request) {
		writeError(writer, newError(http.StatusNotFound, "path %.200q is not part of the API", request.URL.Path))
	})
	return api
}

var errUnauthorized = newError(http.StatusUnauthorized, `the header "Authorization: Bearer <admin token>" is missing or wrong`)

func (a *API) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if !a.isServing.Load() {
		writer.Header().Set("Retry-After", "1")
		writeError(writer, errStarting)
		return
	}
	mayAwaitToken := a.mayAwaitToken(request) // A restore may complete during the authentication.
	if _, refusal := a.authenticate(request); refusal != nil {
		if mayAwaitToken {
			refusal = errTokensNotRestored
		}
		if refusal.StatusCode == http.StatusServiceUnavailable {
			writer.Header().Set("Retry-After", "1")
		}
		writeError(writer, refusal)
		return
	}
	// ServeMux would redirect to the shortened path, and a client would repeat a DELETE there.
	if err := admin.ValidatePath(request.URL.EscapedPath()); err != nil {
		writeError(writer, newError(http.StatusNotFound, "%v", err))
		return
	}
	a.mux.ServeHTTP(writer, request)
}

// authorizeAndHandle checks the token before and after the body is read, because it may be revoked meanwhile.
func (a *API) authorizeAndHandle(request *http.Request, route route) (any, error) {
	authorize := func() error {
		scopes, refusal := a.authenticate(request)
		if refusal != nil {
			return refusal
		}
		if !hasScope(scopes, route.scope) {
			// Like every refusal, it waits for etcd, so admin.Client.PreferAvailableNode works with any scope.
			_ = waitUntilConfirmed(request.Context(), a.ScopedTokens)
			return newError(http.StatusForbidden, "the admin token has the scopes %q, and %s needs %q", scopes, route.pattern, route.scope)
		}
		return nil
	}
	if err := cmp.Or(authorize(), validateQuery(request, route)); err != nil {
		return nil, err
	}
	// A client takes a 404 to mean that a deletion or revocation is certain, which a restore would undo, and gives up a cue.
	// After any other 404, it may create the cluster's first channel.
	var emptyClusterErr error
	isRemoval := request.Method == http.MethodDelete || strings.HasSuffix(request.URL.Path, "/end")
	if (isRemoval || strings.Contains(route.pattern, "/cues")) && request.PathValue("name") != "" && !strings.HasPrefix(request.URL.Path, "/v1/nodes/") {
		emptyClusterErr = a.Channels.CheckPopulated(request.Context())
	}
	result, err := route.handle(request, authorize)
	if refusal, isRefusal := errors.AsType[*admin.Error](err); isRefusal && refusal.StatusCode == http.StatusNotFound && emptyClusterErr != nil && !errors.Is(err, errTokenIsRevoked) {
		return nil, emptyClusterErr
	}
	return result, err
}

func (a *API) serveRoute(writer http.ResponseWriter, request *http.Request, route route) {
	tokenName, _ := a.findToken(getBearerToken(request)) // The request may revoke its own token.
	result, err := a.runAndConfirm(request, route)
	statusCode, loggedPath := route.statusCode, request.URL.Path
	if _, hasNoBody := result.(noBody); admin.IsPending(err) && !hasNoBody {
		statusCode = http.StatusAccepted
	} else if err != nil {
		if !admin.IsPending(err) { // A name that was not found may be a secret in the wrong position.
			_, loggedPath, _ = strings.Cut(route.pattern, " ")
		}
		refusal, isRefusal := errors.AsType[*admin.Error](err)
		if !isRefusal {
			// Every other failure is one of etcd or of an origin, and ends when the cluster recovers.
			refusal = newError(http.StatusServiceUnavailable, "%v", err)
			writer.Header().Set("Retry-After", "1")
		}
		statusCode, result = refusal.StatusCode, refusal
	}
	if request.Method != http.MethodGet {
		a.Logger.Info("admin request", "method", request.Method, "path", loggedPath,
			"status", statusCode, "token_name", tokenName, "remote_address", request.RemoteAddr)
	}
	writeJSON(writer, statusCode, result)
}

func newError(statusCode int, format string, arguments ...any) *admin.Error {
	return &admin.Error{StatusCode: statusCode, Message: fmt.Sprintf(format, arguments...)}
}

func writeError(writer http.ResponseWriter, refusal *admin.Error) {
	writeJSON(writer, refusal.StatusCode, refusal)
}

func writeJSON(writer http.ResponseWriter, statusCode int, value any) {
	writer.Header().Set("Cache-Control", "no-store")
	if statusCode == http.StatusUnauthorized {
		writer.Header().Set("WWW-Authenticate", "Bearer")
	}
	if statusCode == http.StatusNoContent {
		writer.WriteHeader(statusCode)
		return
	}
	writer.Header().Set("Content-Type", "application/json")
	writer.WriteHeader(statusCode)
	_ = encodeResponse(writer, value) // It fails only if the client has left.
}
