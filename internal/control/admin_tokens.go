package control

import (
	"context"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/hex"
	"errors"
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"time"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/control/admin"
)

// scopedTokenPrefix starts every issued token, so that secret scanners can find one.
const scopedTokenPrefix = "vaselka_"

// fileTokenName stands in the log for Config.AdminToken. No issued token can have it.
const fileTokenName = "(admin-token-file)"

// maxRevokedHashCount bounds the size of one name's value.
const maxRevokedHashCount = 1000

var tokenNamePattern = regexp.MustCompile(`^[a-z0-9][a-z0-9_-]{0,63}$`)

type tokenEntry = metadata.Entry[admin.StoredToken]

// NewScopedTokens returns the table of issued admin tokens, keyed by name.
func NewScopedTokens(client *metadata.Client) *metadata.Table[admin.StoredToken] {
	return metadata.NewTable[admin.StoredToken](client, "admin-tokens")
}

func hashToken(token string) string {
	hash := sha256.Sum256([]byte(token))
	return hex.EncodeToString(hash[:])
}

// getBearerToken returns "" if the request has none.
func getBearerToken(request *http.Request) string {
	scheme, credential, _ := strings.Cut(request.Header.Get("Authorization"), " ")
	if !strings.EqualFold(scheme, "Bearer") {
		return ""
	}
	return strings.TrimSpace(credential)
}

// authenticate returns the scopes of the request's token. It accepts from the cache, so tokens work while etcd is
// down, and has etcd confirm the cache before it refuses, so a token works as soon as it has been issued.
func (a *API) authenticate(request *http.Request) (_ []admin.Scope, refusal *admin.Error) {
	credential := getBearerToken(request)
	if credential == "" {
		return nil, errUnauthorized
	}
	scopes := a.findScopes(credential)
	if scopes == nil && strings.HasPrefix(credential, scopedTokenPrefix) {
		err := waitUntilConfirmed(request.Context(), a.ScopedTokens)
		if scopes = a.findScopes(credential); scopes == nil && err != nil && !a.isTokenRevoked(credential) {
			return nil, errTokenUnconfirmed
		}
	}
	if scopes == nil {
		return nil, errUnauthorized
	}
	return scopes, nil
}

func (a *API) isTokenRevoked(credential string) bool {
	hash := hashToken(credential)
	return slices.ContainsFunc(a.ScopedTokens.ListCached(), func(entry tokenEntry) bool { return slices.Contains(entry.Value.RevokedHashes, hash) })
}

var (
	// errTokenIsRevoked accompanies a 404 that no restore can change.
	errTokenIsRevoked    = errors.New("the admin token is revoked")
	errTokensNotRestored = newError(http.StatusServiceUnavailable, "the cluster is new, and does not have this admin token, which a restore may create")
	errTokenUnconfirmed  = newError(http.StatusServiceUnavailable, "this control node does not have this admin token, and cannot ask etcd whether it is new")
)

// mayAwaitToken reports whether the request has an issued token that a restore may yet create.
func (a *API) mayAwaitToken(request *http.Request) bool {
	credential := getBearerToken(request)
	if !strings.HasPrefix(credential, scopedTokenPrefix) || a.findScopes(credential) != nil || a.isTokenRevoked(credential) {
		return false
	}
	ctx, cancel := context.WithTimeout(request.Context(), readTimeout)
	defer cancel()
	return a.Channels.CheckPopulated(ctx) != nil
}

func hasScope(scopes []admin.Scope, required admin.Scope) bool {
	return slices.Contains(scopes, required) || slices.Contains(scopes, admin.ScopeAdmin)
}

func (a *API) findScopes(token string) []admin.Scope {
	_, scopes := a.findToken(token)
	return scopes
}

// findToken returns no scopes for a token that the cache lacks.
func (a *API) findToken(token string) (name string, scopes []admin.Scope) {
	// Hashes have equal lengths, so the comparison's duration does not reveal the token's.
	hash := []byte(hashToken(token))
	if subtle.ConstantTimeCompare(hash, []byte(hashToken(a.AdminToken))) == 1 {
		return fileTokenName, []admin.Scope{admin.ScopeAdmin}
	}
	for _, entry := range a.ScopedTokens.ListCached() {
		if subtle.ConstantTimeCompare(hash, []byte(entry.Value.SHA256)) == 1 {
			return entry.Key, entry.Value.Scopes
		}
	}
	return "", nil
}

func validateScopedToken(name string, scopes []admin.Scope) error {
	if !tokenNamePattern.MatchString(name) {
		return fmt.Errorf(`admin token name is %.80q, expected 1 to 64 of a-z, 0-9, "-" and "_"`, name)
	}
	isUnknown := func(scope admin.Scope) bool { return !slices.Contains(admin.ListScopes(), scope) }
	if len(scopes) == 0 || slices.ContainsFunc(scopes, isUnknown) {
		return fmt.Errorf("scopes is %.40q, expected one or more of %q", scopes, admin.ListScopes())
	}
	return nil
}

func (a *API) createScopedToken(request *http.Request, body admin.ScopedTokenRequest) (admin.ScopedToken, error) {
	if err := validateScopedToken(body.Name, body.Scopes); err != nil {
		return admin.ScopedToken{}, newError(http.StatusBadRequest, "%v", err)
	}
	issued := admin.ScopedToken{
		Name: body.Name, Scopes: body.Scopes, CreatedAt: time.Now().UTC().Truncate(time.Second), Token: scopedTokenPrefix + metadata.GenerateSecret(),
	}
	_, err := a.ScopedTokens.Update(request.Context(), body.Name, func(entry tokenEntry) (admin.StoredToken, error) {
		if entry.Value.SHA256 != "" {
			return entry.Value, newError(http.StatusConflict, "admin token %q already exists", body.Name)
		}
		return admin.StoredToken{SHA256: hashToken(issued.Token), Scopes: issued.Scopes, CreatedAt: issued.CreatedAt, RevokedHashes: entry.Value.RevokedHashes}, nil
	})
	return issued, err
}

func (a *API) listScopedTokens(request *http.Request, _ noBody) (admin.ScopedTokenList, error) {
	_ = waitUntilConfirmed(request.Context(), a.ScopedTokens) // Without etcd, the list is the last one known.
	entries := slices.DeleteFunc(a.ScopedTokens.ListCached(), func(entry tokenEntry) bool { return entry.Value.SHA256 == "" })
	list := admin.ScopedTokenList{Tokens: make([]admin.ScopedToken, len(entries))}
	for index, entry := range entries {
		list.Tokens[index] = admin.ScopedToken{Name: entry.Key, Scopes: entry.Value.Scopes, CreatedAt: entry.Value.CreatedAt}
	}
	return list, nil
}

// addRevocations returns stored with the given hashes recorded, and without its token if that is one of them.
func addRevocations(stored admin.StoredToken, hashes ...string) admin.StoredToken {
	revoked := slices.Clone(stored.RevokedHashes)
	for _, hash := range hashes {
		if hash != "" && !slices.Contains(revoked, hash) {
			revoked = append(revoked, hash)
		}
	}
	if slices.Contains(revoked, stored.SHA256) {
		stored = admin.StoredToken{}
	}
	stored.RevokedHashes = revoked[max(0, len(revoked)-maxRevokedHashCount):]
	return stored
}

// revokeScopedToken leaves a value without a token, which keeps a restore from creating the token again. A repeated request
// learns from it whether the revocation is still pending.
func (a *API) revokeScopedToken(request *http.Request) error {
	errUnknown, wasValid := newError(http.StatusNotFound, "admin token %.80q does not exist", request.PathValue("name")), false
	entry, err := a.ScopedTokens.Update(request.Context(), request.PathValue("name"), func(entry tokenEntry) (_ admin.StoredToken, err error) {
		if wasValid = entry.Value.SHA256 != ""; !entry.Exists() {
			err = errUnknown
		}
		return addRevocations(entry.Value, entry.Value.SHA256), err
	})
	if err == nil {
		err = a.waitForCaches(request.Context(), entry.Revision, topology.RoleControl)
	}
	if err == nil && !wasValid {
		return errors.Join(errUnknown, errTokenIsRevoked)
	}
	return err
}
