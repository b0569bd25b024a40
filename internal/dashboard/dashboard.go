// Package dashboard embeds the operator's web page. The page is static and reads everything from
// the node's public RPC methods.
package dashboard

import (
	"embed"
	"io/fs"
	"net/http"
)

// Path is where the handler must be mounted: the page posts its RPC calls to the parent path.
const Path = "/dashboard/"

//go:embed assets
var assets embed.FS

// NewHandler serves the page at Path.
func NewHandler() http.Handler {
	root, _ := fs.Sub(assets, "assets") // Sub fails only for an invalid name.
	files := http.StripPrefix(Path, http.FileServerFS(root))
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Content-Security-Policy", "default-src 'self'; base-uri 'none'; form-action 'none'")
		writer.Header().Set("Cache-Control", "no-cache")
		files.ServeHTTP(writer, request)
	})
}
