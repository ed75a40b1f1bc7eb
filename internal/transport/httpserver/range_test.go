package httpserver

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var digitsResponse = NewResponse(http.StatusOK, testFields, []byte("0123"), []byte("456"), []byte("789"))

func TestSelectRange(t *testing.T) {
	for value, expected := range map[string]struct {
		status int
		body   string
	}{
		"bytes=3-7":                      {206, "34567"},
		"bytes=8-":                       {206, "89"},
		"bytes=-4":                       {206, "6789"},
		"bytes=-40":                      {206, "0123456789"},
		"bytes=9-9999999999999999999999": {206, "9"},
		"bytes=10-":                      {416, ""},
		"bytes=-0":                       {416, ""},
		"bytes=5-4":                      {200, "0123456789"},
		"bytes=0-1,3-4":                  {200, "0123456789"},
		"parts=0-1":                      {200, "0123456789"},
	} {
		response := digitsResponse.SelectRange(value)
		require.Equal(t, expected.status, response.Status(), value)
		require.Equal(t, expected.body, string(bytes.Join(response.Body(), nil)), value)
	}
}

// FuzzSelectRange compares each partial response with that of http.ServeContent.
func FuzzSelectRange(f *testing.F) {
	f.Add("bytes=3-7")
	f.Add("bytes=-2")
	f.Fuzz(func(t *testing.T, value string) {
		response := digitsResponse.SelectRange(value)
		request, expected := httptest.NewRequest(http.MethodGet, "/", nil), httptest.NewRecorder()
		request.Header.Set("Range", value)
		http.ServeContent(expected, request, "", time.Time{}, strings.NewReader("0123456789"))
		if response.Status() == http.StatusPartialContent && expected.Code == http.StatusPartialContent {
			require.Equal(t, expected.Body.Bytes(), bytes.Join(response.Body(), nil))
			require.Contains(t, response.fields, Field{"Content-Range", expected.Header().Get("Content-Range")})
		}
	})
}
