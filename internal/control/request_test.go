package control

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/internal/control/admin"
	"vaselka/internal/transport/memnet"
)

func TestDotSegmentIsNotRedirected(t *testing.T) {
	memnet.RunTest(t, func(t *testing.T) {
		f := newFixture(t)
		for _, path := range []string{"/v1/channels/shop/cues/..", "/v1/channels/shop/keys/../.", "/v1/channels//shop"} {
			assert.Equal(t, http.StatusNotFound, f.sendRequest("DELETE "+path, "Bearer "+testToken, "").Code, path)
		}
	})
}

func TestTokenThatIsRevokedBeforeTheBodyArrivesIsRefused(t *testing.T) {
	memnet.RunTest(t, func(t *testing.T) {
		f := newFixture(t)
		issued, err := f.client.CreateScopedToken(t.Context(), admin.ScopedTokenRequest{Name: "leaked", Scopes: []admin.Scope{admin.ScopeAdmin}})
		require.NoError(t, err)
		body, bodyWriter := io.Pipe()
		go func() {
			defer bodyWriter.Close()
			_, _ = io.WriteString(bodyWriter, `{"name": "second",`) // It returns once the handler reads.
			assert.NoError(t, f.client.RevokeScopedToken(t.Context(), "leaked"))
			assert.NoError(t, f.ScopedTokens.WaitUntilConfirmed(t.Context()))
			_, _ = io.WriteString(bodyWriter, `"scopes": ["admin"]}`)
		}()
		request, response := httptest.NewRequest(http.MethodPost, "/v1/admin-tokens", body), httptest.NewRecorder()
		request.Header.Set("Authorization", "Bearer "+issued.Token)
		f.ServeHTTP(response, request)
		assert.Equal(t, http.StatusUnauthorized, response.Code)
	})
}
