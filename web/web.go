// Package web holds the watch page and the cluster page, which are served from the binary.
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

// HLSScriptPath is the path in Files of hls.js 1.7.4, unmodified from its npm package. Its licence is beside it.
const HLSScriptPath = "assets/hls.js/hls.min.js"

// Files holds the pages and their assets.
//
//go:embed *.html assets
var Files embed.FS

// contentPolicy allows no inline script, so text from a cue or a node can never run. Edges may be on any host.
const contentPolicy = "default-src 'self'; connect-src *; media-src * blob:; worker-src blob:; base-uri 'none'"

// RegisterWatchPage serves /watch/{channel}, and the clock that the page measures latency against.
func RegisterWatchPage(mux *http.ServeMux) {
	registerPage(mux, "GET /watch/{channel}", "watch.html", contentPolicy)
	mux.HandleFunc("GET /time", func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Cache-Control", "no-store")
		fmt.Fprintln(writer, time.Now().UnixMilli())
	})
}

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
