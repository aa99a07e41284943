package api

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"emberline/client"
)

// BenchmarkReadsUnderLimits has BenchmarkOffers's 20,000 requests, of incidents with priorities. The limit comes last, so
// that the lower one finds half of the fleet over it, and a third of the requests too long for any unit.
func BenchmarkReadsUnderLimits(b *testing.B) {
	s := newVoter(b)
	crowded(s, rand.New(rand.NewPCG(1, 66)), 4900, 20_000, 0.5, 0.5)
	for n := range 20 {
		s.commit(client.Write{PutIncident: &client.PutIncident{Name: fmt.Sprint("Fire ", n), Lat: 40 + float64(n)/40, Lon: -122, Priority: int32(n % 6)}})
	}
	for _, hours := range []float64{0, 20, 8} {
		if hours > 0 {
			s.commit(client.Write{PutLimit: &client.PutLimit{ID: "day", Kind: "tender", Hours: hours, InHours: 24}})
		}
		for _, read := range []string{"offers", "warnings", "unfilled"} {
			b.Run(fmt.Sprintf("%s, %v hours", read, hours), func(b *testing.B) {
				for b.Loop() {
					s.raw("GET /v1/"+read, "").want(b, 200, "")
				}
			})
		}
	}
}
