package web

import (
	"bytes"
	"crypto/sha256"
	"embed"
	"encoding/base64"
	"fmt"
	"io"
	"io/fs"
	"path"
	"slices"
	"strings"

	"github.com/andybalholm/brotli"
	"github.com/klauspost/compress/gzip"
)

const (
	// WatchPathPrefix precedes the channel name in the watch page's path.
	WatchPathPrefix  = "/watch/"
	playerPathPrefix = "/player/"
)

// builtFiles is the output of build.js.
//
//go:embed built
var builtFiles embed.FS

// Asset is a file that routers serve.
type Asset struct {
	// Path is exact, except that WatchPathPrefix stands for every path below it.
	Path      string
	Header    [][2]string
	EntityTag string
	// Bodies is keyed by content coding, which is empty for none.
	Bodies map[string][]byte
}

// WatchAssets returns the watch page, the player module, and the player's core. The page names the core by its
// version, and the module, which any site may import, by a fixed path.
func WatchAssets() []Asset {
	// The files are embedded, and a test reads them.
	corePaths, _ := fs.Glob(builtFiles, "built/core-*.wasm.br")
	compressedCore, _ := builtFiles.ReadFile(corePaths[0])
	coreBody, _ := io.ReadAll(brotli.NewReader(bytes.NewReader(compressedCore)))
	module, _ := builtFiles.ReadFile("built/player.js")
	page, _ := builtFiles.ReadFile("built/watch.html")

	allowOrigin := [2]string{"Access-Control-Allow-Origin", "*"}
	core := newAsset("application/wasm", coreBody, allowOrigin)
	core.Bodies["br"] = compressedCore
	// Only the page's own script may run, so text from a cue never can. Edges may be on any host.
	policy := fmt.Sprintf("default-src 'none'; script-src %s 'wasm-unsafe-eval'; style-src %s; img-src * data:; connect-src *; "+
		"media-src * blob:; base-uri 'none'", hashElement(page, `<script type="module">`, "</script>"), hashElement(page, "<style>", "</style>"))
	return []Asset{
		// The page's URL may hold a token.
		newAsset("text/html; charset=utf-8", page, [2]string{"Content-Security-Policy", policy}, [2]string{"Referrer-Policy", "no-referrer"}).
			withPath(WatchPathPrefix, "max-age=300"),
		core.withPath(playerPathPrefix+strings.TrimSuffix(path.Base(corePaths[0]), ".br"), "max-age=31536000, immutable"),
		core.withPath(playerPathPrefix+"core.wasm", "no-cache"),
		newAsset("text/javascript; charset=utf-8", module, allowOrigin).withPath(playerPathPrefix+"player.js", "no-cache"),
	}
}

// hashElement returns the Content Security Policy source that allows one inline element.
func hashElement(page []byte, startTag, endTag string) string {
	_, remainder, _ := bytes.Cut(page, []byte(startTag))
	content, _, _ := bytes.Cut(remainder, []byte(endTag))
	hash := sha256.Sum256(content)
	return "'sha256-" + base64.StdEncoding.EncodeToString(hash[:]) + "'"
}

func newAsset(contentType string, body []byte, header ...[2]string) Asset {
	hash := sha256.Sum256(body)
	entityTag := fmt.Sprintf(`W/"%x"`, hash[:8])
	var compressed bytes.Buffer
	writer := gzip.NewWriter(&compressed)
	// Writing to a bytes.Buffer cannot fail.
	_, _ = writer.Write(body)
	_ = writer.Close()
	return Asset{
		EntityTag: entityTag, Bodies: map[string][]byte{"": body, "gzip": compressed.Bytes()},
		Header: append(header, [][2]string{
			{"Content-Type", contentType}, {"ETag", entityTag}, {"Vary", "Accept-Encoding"}, {"X-Content-Type-Options", "nosniff"},
		}...),
	}
}

func (a Asset) withPath(urlPath, cacheControl string) Asset {
	a.Path, a.Header = urlPath, append(slices.Clip(a.Header), [2]string{"Cache-Control", cacheControl})
	return a
}
