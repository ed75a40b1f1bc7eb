package web

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"io/fs"
	"mime"
	"path"

	"github.com/klauspost/compress/gzip"
)

// WatchPathPrefix precedes the channel name in the watch page's path.
const WatchPathPrefix = "/watch/"

// Asset is a file of the watch page.
type Asset struct {
	// Path is exact, except that WatchPathPrefix stands for every path below it.
	Path      string
	Header    [][2]string
	EntityTag string
	// Bodies is keyed by content coding, which is empty for none.
	Bodies map[string][]byte
}

// WatchAssets returns the watch page and the files that it loads.
func WatchAssets() []Asset {
	// The page's URL may hold a token.
	assets := []Asset{newAsset(WatchPathPrefix, "watch.html",
		[2]string{"Content-Security-Policy", contentPolicy}, [2]string{"Referrer-Policy", "no-referrer"})}
	// Walking an embedded file system cannot fail.
	_ = fs.WalkDir(Files, "assets", func(filePath string, entry fs.DirEntry, _ error) error {
		if !entry.IsDir() {
			assets = append(assets, newAsset("/"+filePath, filePath))
		}
		return nil
	})
	return assets
}

func newAsset(urlPath, filePath string, header ...[2]string) Asset {
	data, _ := Files.ReadFile(filePath)
	hash := sha256.Sum256(data)
	entityTag := fmt.Sprintf(`W/"%x"`, hash[:8])
	var compressed bytes.Buffer
	writer := gzip.NewWriter(&compressed)
	// Writing to a bytes.Buffer cannot fail.
	_, _ = writer.Write(data)
	_ = writer.Close()
	return Asset{
		Path: urlPath, EntityTag: entityTag, Bodies: map[string][]byte{"": data, "gzip": compressed.Bytes()},
		Header: append(header, [][2]string{
			{"Content-Type", mime.TypeByExtension(path.Ext(filePath))}, {"ETag", entityTag}, {"Cache-Control", "no-cache"},
			{"Vary", "Accept-Encoding"}, {"X-Content-Type-Options", "nosniff"},
		}...),
	}
}
