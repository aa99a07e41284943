package api

import (
	"net/http"

	"github.com/klauspost/compress/gzhttp"
	"github.com/klauspost/compress/gzip"
)

// compressedBytesMin keeps the answers to single writes and reads, which fit in a packet or two, free of the cost.
const compressedBytesMin = 2 << 10

// compressing gzips a handler's answer if the client accepts that. It is only for answers that are whole when they are
// written: an event stream must not wait in a buffer, and carried files and backups are compressed already.
var compressing = func() func(http.Handler) http.HandlerFunc {
	wrap, err := gzhttp.NewWrapper(gzhttp.MinSize(compressedBytesMin), gzhttp.CompressionLevel(gzip.BestSpeed), gzhttp.EnableZstd(false))
	if err != nil {
		panic(err)
	}
	return wrap
}()
