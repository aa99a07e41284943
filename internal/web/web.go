// Package web holds the page that every replica serves: plain ES modules and CSS, with no
// build step. It is an ordinary client of the HTTP API. page/start.js checks the browser, and page/main.js is the place to start.
package web

import (
	"crypto/sha256"
	"embed"
	"fmt"
	"io"
	"net/http"
	"path"
	"strconv"
	"strings"
	"sync"
)

//go:embed page
var files embed.FS

// policy lets the page load and reach nothing but its own replica, and makes the browser
// refuse any string that is used as markup.
const policy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types worker"

const workerFile = "/page/worker.js"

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
	if name == workerFile {
		header.Set("Service-Worker-Allowed", "../")
		io.WriteString(w, worker())
		return
	}
	http.ServeFileFS(w, r, files, name)
}

// worker is the service worker, headed by the files that it is to keep, relative to itself, and their hash.
// A browser replaces a worker whose text has changed, and so it fetches the page of a new release.
var worker = sync.OnceValue(func() string {
	paths, hash := []string{`"../"`}, sha256.New()
	entries, _ := files.ReadDir("page") // embedded files can't fail to be read
	for _, entry := range entries {
		content, _ := files.ReadFile("page/" + entry.Name())
		hash.Write(content)
		if name := "/page/" + entry.Name(); name != "/page/index.html" && name != workerFile {
			paths = append(paths, strconv.Quote(entry.Name()))
		}
	}
	script, _ := files.ReadFile(workerFile[1:])
	return fmt.Sprintf("const VERSION = '%x';\nconst FILES = [%s];\n%s", hash.Sum(nil), strings.Join(paths, ", "), script)
})
