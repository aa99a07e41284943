package api

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/go-json-experiment/json"

	"emberline/client"
	"emberline/internal/trust"
)

func typicalWrites() []client.Write {
	writes := make([]client.Write, client.BatchMax)
	for i := range writes {
		writes[i] = book(fmt.Sprint("e41-tablet:", i), "T-1", i/2, i/2+1,
			client.Fallback{Resource: "T-2"}, client.Fallback{Kind: "tender", WithinKM: 20})
		writes[i].Book.Crew, writes[i].Book.Incident = "Engine 41", "Cedar Ridge"
	}
	return writes
}

func reportPerWrite(b *testing.B) {
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*client.BatchMax), "ns/write")
}

// From a batch's JSON to what the node is given.
func BenchmarkDecodeBatch(b *testing.B) {
	text := string(must(json.Marshal(client.Batch{Writes: typicalWrites()})))
	wr := writer{identity: must(newCluster(b).authority.Enrol("laptop", trust.Laptop))}
	c := &call{caller: trust.Caller{Name: "tester", Rights: trust.Crew}}
	for b.Loop() {
		err := newBody(strings.NewReader(text)).batch(func(w *client.Write) *client.Problem {
			_, p := wr.convert(c, w)
			return p
		})
		if err != nil {
			b.Fatal(err)
		}
	}
	reportPerWrite(b)
}

func BenchmarkLog(b *testing.B) {
	s := newVoter(b)
	must(s.SubmitBatch(b.Context(), typicalWrites(), final))
	for _, route := range []string{"log", "results"} {
		b.Run(route, func(b *testing.B) {
			req := httptest.NewRequest(http.MethodGet, "/v1/"+route+"?limit=10000", nil)
			req.Header.Set("Authorization", "Bearer "+s.token)
			for b.Loop() {
				s.server.ServeHTTP(&httptest.ResponseRecorder{}, req)
			}
			reportPerWrite(b)
		})
	}
}
