package token

import (
	"strings"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"github.com/stretchr/testify/require"
)

var (
	oldKey = strings.Repeat("a", MinKeySize)
	newKey = strings.Repeat("b", MinKeySize)
	now    = time.Unix(1_800_000_000, 0)
)

func parseKeys(t *testing.T, text string) *Keys {
	keys, err := ParseKeys(text)
	require.NoError(t, err)
	return keys
}

func TestRotatedKeysStillVerify(t *testing.T) {
	token, err := parseKeys(t, oldKey).Sign("shoes", now.Add(time.Hour))
	require.NoError(t, err)
	granted, err := parseKeys(t, newKey+"\r\n\r\n"+oldKey+"\r\n").Verify(token, "shoes", now)
	require.NoError(t, err)
	require.WithinDuration(t, now.Add(time.Hour), granted.Expiry, 0)
}

func TestVerifyRejectsBadTokens(t *testing.T) {
	sign := func(method jwt.SigningMethod, key any, claims jwt.MapClaims) string {
		token, err := jwt.NewWithClaims(method, claims).SignedString(key)
		require.NoError(t, err)
		return token
	}
	hs256, key, later := jwt.SigningMethodHS256, []byte(oldKey), now.Unix()+1
	valid := jwt.MapClaims{"sub": "shoes", "exp": later}
	for expectedMessage, token := range map[string]string{
		"token is missing":      "",
		"malformed":             "abc",
		"line break":            sign(hs256, key, valid) + "\n",
		"signature is invalid":  sign(hs256, []byte(newKey), valid),
		"signing method none":   sign(jwt.SigningMethodNone, jwt.UnsafeAllowNoneSignatureType, valid),
		"expired":               sign(hs256, key, jwt.MapClaims{"sub": "shoes", "exp": now.Unix()}),
		"exp claim is required": sign(hs256, key, jwt.MapClaims{"sub": "shoes"}),
		`for channel "hats"`:    sign(hs256, key, jwt.MapClaims{"sub": "hats", "exp": later}),
	} {
		_, err := parseKeys(t, oldKey).Verify(token, "shoes", now)
		require.ErrorContains(t, err, expectedMessage)
	}
}

func TestParseKeysRejectsWeakKeys(t *testing.T) {
	_, err := ParseKeys(oldKey + "\nshort")
	require.EqualError(t, err, "playback key 2 has 5 bytes, expected at least 32")
	_, err = ParseKeys("\n")
	require.EqualError(t, err, "playback key list is empty")
}

func TestPathPrefixRoundTrips(t *testing.T) {
	token, remainder := CutPathPrefix(FormatPathPrefix("a.b.c") + "/live/shoes/index.m3u8")
	require.Equal(t, []string{"a.b.c", "/live/shoes/index.m3u8"}, []string{token, remainder})
	token, remainder = CutPathPrefix("/t/unterminated")
	require.Equal(t, []string{"", "/t/unterminated"}, []string{token, remainder})
}

func TestKeyIsAWholeLine(t *testing.T) {
	const passphrase = "correct horse battery staple and some more text"
	require.Equal(t, []jwt.VerificationKey{[]byte(passphrase), []byte("old " + passphrase)}, parseKeys(t, " "+passphrase+" \r\n\r\nold "+passphrase).set.Keys)
	_, err := ParseKeys("# " + passphrase + "\n" + oldKey)
	require.ErrorContains(t, err, "looks like a comment")
}

func TestRetiredKeyInACommentIsRefused(t *testing.T) {
	_, err := ParseKeys(oldKey + "\n#" + oldKey)
	require.EqualError(t, err, "playback key 2 looks like a comment, expected only keys")
}

func TestTitleIsNoKey(t *testing.T) {
	for _, text := range []string{"Vaselka Live playback keys, one per line\n" + oldKey, oldKey + "\n// rotated at the start of every month", oldKey + " # current"} {
		_, err := ParseKeys(text)
		require.ErrorContains(t, err, "comment", text)
	}
}

func TestOnlyACacheThatHasReachedItsRevisionRefusesATokenForAnotherID(t *testing.T) {
	keys, cacheRevision := parseKeys(t, oldKey), int64(9)
	keys.FindChannelID = func(_, historyID string, minRevision int64) (uint64, bool) {
		require.Equal(t, "history", historyID)
		return 1, cacheRevision >= minRevision
	}
	signed, err := keys.SignForChannelID("shoes", 2, "history", 10, time.Now().Add(time.Minute))
	require.NoError(t, err)
	_, err = keys.Verify(signed, "shoes", time.Now())
	require.ErrorIs(t, err, ErrAccessUnknown)
	cacheRevision = 10
	_, err = keys.Verify(signed, "shoes", time.Now())
	require.ErrorContains(t, err, "deleted channel")
}

func TestBackendTokenNamesTheChannelID(t *testing.T) {
	secret := strings.Repeat("k", MinKeySize)
	keys, err := ParseKeys(secret)
	require.NoError(t, err)
	keys.FindChannelID = func(string, string, int64) (uint64, bool) { return 18446744073709551615, true }
	verify := func(channelID any) error {
		claims := jwt.MapClaims{"sub": "shoes", "exp": time.Now().Add(time.Hour).Unix(), "vaselka_channel": channelID}
		signed, err := jwt.NewWithClaims(jwt.SigningMethodHS256, claims).SignedString([]byte(secret))
		require.NoError(t, err)
		_, err = keys.Verify(signed, "shoes", time.Now())
		return err
	}
	require.NoError(t, verify("18446744073709551615"))
	require.ErrorContains(t, verify("7"), "is for a deleted channel")
	for _, malformed := range []any{"", "shoes", 7} {
		require.ErrorContains(t, verify(malformed), "playback token is invalid")
	}
}

func TestTokenWithoutAChannelIDMustFollowTheReleaseOfItsName(t *testing.T) {
	t.Parallel()
	keys, err := ParseKeys(newKey)
	require.NoError(t, err)
	releaseTime := now
	verifyClaims := func(claims jwt.MapClaims) error {
		claims["sub"], claims["exp"] = "shop", releaseTime.Add(48*time.Hour).Unix()
		signed, err := jwt.NewWithClaims(jwt.SigningMethodHS256, claims).SignedString([]byte(newKey))
		require.NoError(t, err)
		_, err = keys.Verify(signed, "shop", releaseTime.Add(24*time.Hour))
		return err
	}
	keys.FindNameRelease = func(string) (int64, bool) { return 0, true }
	require.NoError(t, verifyClaims(jwt.MapClaims{}))
	keys.FindNameRelease = func(string) (int64, bool) { return 0, false }
	require.ErrorIs(t, verifyClaims(jwt.MapClaims{}), ErrAccessUnknown)
	require.NoError(t, verifyClaims(jwt.MapClaims{"vaselka_channel": "7"}))
	keys.FindNameRelease = func(string) (int64, bool) { return releaseTime.Unix(), true }
	lastRefusedSeconds := releaseTime.Add(ClockTolerance).Unix()
	require.ErrorContains(t, verifyClaims(jwt.MapClaims{}), "expected vaselka_channel")
	require.ErrorContains(t, verifyClaims(jwt.MapClaims{"iat": lastRefusedSeconds}), "expected vaselka_channel")
	require.NoError(t, verifyClaims(jwt.MapClaims{"iat": lastRefusedSeconds + 1}))
	require.NoError(t, verifyClaims(jwt.MapClaims{"vaselka_channel": "7"}))
}
