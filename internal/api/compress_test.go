package api

import (
	"compress/gzip"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"emberline/client"
)

func TestLongAnswersAreCompressedForThoseWhoAsk(t *testing.T) {
	s := newVoter(t)
	var fleet []client.Write
	for n := range 200 {
		fleet = append(fleet, put(fmt.Sprint("W-", n), 44))
	}
	must(s.SubmitBatch(t.Context(), fleet, final))
	for _, request := range []string{"GET /v1/resources?limit=1000", "GET /page/outbox.js"} {
		plain, packed := s.raw(request, "", "Accept-Encoding", "identity"), s.raw(request, "", "Accept-Encoding", "gzip")
		if plain.Header.Get("Content-Encoding") != "" || packed.Header.Get("Content-Encoding") != "gzip" || len(packed.text) > len(plain.text)/2 {
			t.Fatalf("%s has %d bytes with %v, and for gzip %d with %v", request, len(plain.text), plain.Header, len(packed.text), packed.Header)
		}
		if string(must(io.ReadAll(must(gzip.NewReader(strings.NewReader(packed.text)))))) != plain.text {
			t.Errorf("%s unpacks to another text", request)
		}
	}
}

func TestShortAnswersAndEventsAreNotCompressed(t *testing.T) {
	s := newVoter(t)
	for _, path := range []string{"/v1/resources/T-1", "/v1/events?changes=true"} {
		request := must(http.NewRequestWithContext(t.Context(), http.MethodGet, s.url+path, nil))
		request.Header = http.Header{"Authorization": {"Bearer " + s.token}, "Accept-Encoding": {"gzip"}}
		response := must(http.DefaultClient.Do(request))
		_, err := io.ReadFull(response.Body, make([]byte, 1))
		if response.Body.Close(); err != nil || response.Header.Get("Content-Encoding") != "" {
			t.Errorf("%s gives %v with %v", path, err, response.Header)
		}
	}
}
