package web

import (
	"bytes"
	"crypto/sha256"
	"embed"
	"encoding/base64"
	"fmt"
	"io"

	"github.com/andybalholm/brotli"
	"github.com/klauspost/compress/gzip"
)

// WatchPathPrefix precedes the channel name in the watch page's path.
const WatchPathPrefix = "/watch/"

// builtFiles is the output of build.js.
//
//go:embed built
var builtFiles embed.FS

// Asset is a file that routers serve.
type Asset struct {
	// Path is exact, except that one with a final slash stands for every path below it.
	Path      string
	Header    [][2]string
	EntityTag string
	// Bodies is keyed by content coding, which is empty for none.
	Bodies map[string][]byte
}

// WatchAssets returns the pages, and the modules that any site may import. The watch page has a seek bar only if hasArchive.
func WatchAssets(hasArchive bool) []Asset {
	watchPage := readBuiltFile("watch.html")
	if !hasArchive {
		watchPage = bytes.Replace(watchPage, []byte(`<div id="timeline">`), []byte(`<div id="timeline" hidden>`), 1)
	}
	return []Asset{
		newPageAsset("watch", watchPage), newModuleAsset("player", "player"), newModuleAsset("player", "timeline"), newModuleAsset("player", "captions"),
		newPageAsset("self-test", readBuiltFile("self-test.html")),
		newPageAsset("host", readBuiltFile("host.html")), newModuleAsset("publisher", "publisher"),
	}
}

func readBuiltFile(name string) []byte {
	content, _ := builtFiles.ReadFile("built/" + name) // The file is embedded, and a test reads it.
	return content
}

// newPageAsset returns the page for every path below /{name}/.
func newPageAsset(name string, page []byte) Asset {
	// Only the page's own scripts and the router's modules may run, so text from a cue never can. Edges may be on any host.
	policy := fmt.Sprintf("default-src 'none'; script-src 'self' %s %s; style-src %s; img-src * data:; connect-src *; media-src * blob:; base-uri 'none'",
		hashElement(page, `<script type="module">`, "</script>"), hashContent(readBuiltFile("socket-frame.js")), hashElement(page, "<style>", "</style>"))
	return newAsset("/"+name+"/", page, [][2]string{
		{"Content-Type", "text/html; charset=utf-8"},
		{"Cache-Control", "max-age=300"},
		{"Content-Security-Policy", policy},
		{"Referrer-Policy", "no-referrer"}, // The page's URL may hold a token.
	})
}

// newModuleAsset returns /{directory}/{name}.js.
func newModuleAsset(directory, name string) Asset {
	return newAsset("/"+directory+"/"+name+".js", readBuiltFile(name+".js"), [][2]string{
		{"Content-Type", "text/javascript; charset=utf-8"}, {"Cache-Control", "no-cache"}, {"Access-Control-Allow-Origin", "*"},
	})
}

// hashElement returns the Content Security Policy source that allows one inline element.
func hashElement(page []byte, startTag, endTag string) string {
	_, remainder, _ := bytes.Cut(page, []byte(startTag))
	content, _, _ := bytes.Cut(remainder, []byte(endTag))
	return hashContent(content)
}

func hashContent(content []byte) string {
	hash := sha256.Sum256(content)
	return "'sha256-" + base64.StdEncoding.EncodeToString(hash[:]) + "'"
}

func newAsset(path string, body []byte, header [][2]string) Asset {
	hash := sha256.Sum256(body)
	entityTag := fmt.Sprintf(`W/"%x"`, hash[:8])
	var gzipBody, brotliBody bytes.Buffer
	for _, writer := range []io.WriteCloser{gzip.NewWriter(&gzipBody), brotli.NewWriterLevel(&brotliBody, brotli.BestCompression)} {
		// Writing to a bytes.Buffer cannot fail.
		_, _ = writer.Write(body)
		_ = writer.Close()
	}
	return Asset{
		Path: path, EntityTag: entityTag, Bodies: map[string][]byte{"": body, "gzip": gzipBody.Bytes(), "br": brotliBody.Bytes()},
		Header: append(header, [][2]string{{"ETag", entityTag}, {"Vary", "Accept-Encoding"}, {"X-Content-Type-Options", "nosniff"}}...),
	}
}
