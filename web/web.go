// Package web holds the browser player, the watch page and the cluster page, which are served from the binary.
package web

import (
	"bytes"
	"crypto/sha256"
	"embed"
	"fmt"
	"io/fs"
	"net/http"
	"strings"
	"time"

	"github.com/klauspost/compress/gzhttp"
)

// Files holds the cluster page and its assets.
//
//go:embed *.html assets
var Files embed.FS

// RegisterClusterPage serves /. The page holds no data: it calls the admin API with the token that it is given.
func RegisterClusterPage(mux *http.ServeMux) {
	registerPage(mux, "GET /{$}", "cluster.html", "default-src 'self'; base-uri 'none'; frame-ancestors 'none'")
}

func registerPage(mux *http.ServeMux, pattern, fileName, policy string) {
	mux.Handle(pattern, newFileHandler(fileName, policy))
	// Walking an embedded file system cannot fail.
	_ = fs.WalkDir(Files, "assets", func(path string, entry fs.DirEntry, _ error) error {
		if !entry.IsDir() {
			mux.Handle("GET /"+path, newFileHandler(path, policy))
		}
		return nil
	})
}

func newFileHandler(path, policy string) http.Handler {
	data, _ := Files.ReadFile(path)
	hash := sha256.Sum256(data)
	entityTag := fmt.Sprintf(`W/"%x"`, hash[:8])
	return gzhttp.GzipHandler(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		header := writer.Header()
		header.Set("ETag", entityTag)
		header.Set("Cache-Control", "no-cache")
		header.Set("X-Content-Type-Options", "nosniff")
		if strings.HasSuffix(path, ".html") {
			header.Set("Content-Security-Policy", policy)
			// The page's URL may hold a token.
			header.Set("Referrer-Policy", "no-referrer")
		}
		http.ServeContent(writer, request, path, time.Time{}, bytes.NewReader(data))
	}))
}
