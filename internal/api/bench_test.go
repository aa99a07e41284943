package api

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/go-json-experiment/json"

	"emberline/client"
	"emberline/internal/node"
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

// darkLaptop has the fleet and no link, so that its answers are tentative and its sessions keep their tickets.
func darkLaptop(b *testing.B) *site {
	c := newCluster(b)
	office := c.voter(node.Config{})
	fleet := make([]client.Write, 1000)
	for i := range fleet {
		fleet[i] = put(fmt.Sprint("T-", i), 44)
	}
	must(office.SubmitBatch(b.Context(), fleet, final))
	laptop := c.start("laptop", "laptop", node.Config{Join: []string{office.peer}})
	must(office.At(laptop.url).Resource(b.Context(), "T-1", client.Timeout(20*time.Second)))
	office.stop()
	return laptop
}

// From a client's request to its answer, by the whole way of a write.
func BenchmarkSubmit(b *testing.B) {
	for _, size := range []int{1, 1000} {
		b.Run(fmt.Sprint("batch-of-", size), func(b *testing.B) {
			laptop, writes, n := darkLaptop(b), make([]client.Write, size), 0
			for b.Loop() {
				for i := range writes {
					n++
					writes[i] = book(fmt.Sprint("e41:", n), fmt.Sprint("T-", n%1000), n/1000, n/1000+1, client.Fallback{Resource: "T-2"})
				}
				must(laptop.SubmitBatch(b.Context(), writes))
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(n), "ns/write")
			b.ReportMetric(float64(len(laptop.Session())), "token-bytes")
		})
	}
}
