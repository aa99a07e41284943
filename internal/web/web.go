// Package web holds the page that every replica serves: plain ES modules and CSS, with no
// build step. It is an ordinary client of the HTTP API. page/main.js is the place to start.
package web

import (
	"embed"
	"net/http"
	"path"
)

//go:embed page
var files embed.FS

// policy lets the page load and reach nothing but its own replica, and makes the browser
// refuse any string that is used as markup.
const policy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'"

// Serve answers for / and the files under /page/.
func Serve(w http.ResponseWriter, r *http.Request) {
	name := r.URL.Path
	if name == "/" {
		name = "/page/index.html"
	}
	header := w.Header()
	header.Set("Content-Security-Policy", policy)
	header.Set("X-Content-Type-Options", "nosniff")
	header.Set("Referrer-Policy", "no-referrer")
	if path.Ext(name) == ".js" {
		header.Set("Content-Type", "text/javascript; charset=utf-8") // Windows' registry may say otherwise
	}
	http.ServeFileFS(w, r, files, name)
}
