package token

import (
	"encoding/json"
	"strings"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestBackendsClaimsNameTheHolder(t *testing.T) {
	key, now := strings.Repeat("k", MinKeySize), time.Unix(1_800_000_000, 0)
	keys, err := ParseKeys(key)
	require.NoError(t, err)
	keys.IsViewerRevoked = func(channel string, _ uint64, viewerID string) bool {
		return channel == "shop" && viewerID == "9007199254740993"
	}
	keys.IsPublic = func(string) (bool, bool) { return false, true }
	authorize := func(lifetime time.Duration, name string, value any) (Grant, error) {
		signed, err := jwt.NewWithClaims(jwt.SigningMethodHS256, jwt.MapClaims{"sub": "shop", "exp": now.Add(lifetime).Unix(), name: value}).SignedString([]byte(key))
		require.NoError(t, err)
		return keys.Authorize(signed, "shop", now)
	}
	for scope, isModerator := range map[*any]bool{new(any("read moderator")): true, new(any([]string{"read", "moderator"})): true, new(any("moderators")): false} {
		granted, err := authorize(time.Hour, "scope", *scope)
		require.NoError(t, err)
		assert.Equal(t, isModerator, granted.IsModerator(), *scope)
	}
	granted, err := authorize(MaxLifetime, "viewer_id", "ann")
	require.NoError(t, err)
	assert.Equal(t, "ann", granted.ViewerID)
	_, err = authorize(2*MaxLifetime, "viewer_id", "ann")
	require.ErrorContains(t, err, "at most 30 days")
	_, err = authorize(time.Hour, "viewer_id", "..")
	require.ErrorContains(t, err, "viewer_id")
	for _, text := range []string{"17.0", "17.5", "1e3", "-0", `""`, "[]", `["17"]`, `["17", "18"]`, "null", "true", "{}"} {
		_, err = authorize(time.Hour, "viewer_id", json.RawMessage(text))
		require.ErrorContains(t, err, "viewer_id", text)
	}

	keys.IsPublic = func(string) (bool, bool) { return true, true }
	_, err = authorize(time.Hour, "viewer_id", 9007199254740993)
	require.ErrorIs(t, err, ErrViewerRevoked)
}
