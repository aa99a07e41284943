package torture

import (
	"fmt"
	"math/rand/v2"
	"time"

	"emberline/client"
	"emberline/internal/lab/traffic"
)

// The reserve is a large fleet of a kind of its own, for the writes that cost the most. All of it is booked
// for the first weeks of the season, and none of it has the tag that the costly searches ask for.
const (
	reserveSize    = 4000
	reserveKind    = "reserve"
	reserveBusyFor = 14 * 24 * time.Hour
	noteBytesMax   = 1000
)

func reserveID(n int) string { return fmt.Sprintf("R-%d", n%reserveSize) }

// reserve returns the writes that put the reserve in service, and book all of it.
func reserve(rng *rand.Rand) (writes []client.Write) {
	for n := range reserveSize {
		r := &client.Resource{
			ID: reserveID(n), Kind: reserveKind, Lat: 43 + float64(rng.IntN(2e6))/1e6, Lon: -123 + float64(rng.IntN(3e6))/1e6,
			Tags: []string{"type2", "4x4", "foam", "pump", "cafs", "night"}, InService: true,
		}
		need := client.Need{Resource: r.ID, Start: traffic.SeasonStart, End: traffic.SeasonStart.Add(reserveBusyFor)}
		writes = append(writes,
			client.Write{ID: fmt.Sprintf("reserve:%d", 2*n), PutResource: r},
			client.Write{ID: fmt.Sprintf("reserve:%d", 2*n+1), Book: &client.Book{Needs: []client.Need{need}}})
	}
	return writes
}

// vainSearch looks through the whole reserve at a time when it is booked.
func vainSearch(n int) client.Need {
	const quarter = 15 * time.Minute
	start := traffic.SeasonStart.Add(time.Duration(n) * quarter % reserveBusyFor)
	return client.Need{Resource: reserveID(n), Start: start, End: start.Add(quarter), Else: []client.Fallback{{Kind: reserveKind, WithinKM: 300}}}
}

// costlySearch puts a condition to the whole reserve at a time when it is free, several times over, and finds nothing.
func costlySearch(n, searches int) client.Need {
	start := traffic.SeasonStart.Add(reserveBusyFor + time.Duration(n)*time.Hour)
	need := client.Need{Start: start, End: start.Add(time.Hour)}
	for i := range searches {
		need.Else = append(need.Else, client.Fallback{
			Kind: reserveKind, WithinKM: 300, Near: &client.Point{Lat: 44, Lon: -121.5},
			Where: `tags.exists(t, t.startsWith("type1"))`, ShiftMinutes: int32(60 * i),
		})
	}
	return need
}

// longSearch has as many fallbacks as a need may. Only the last can pass.
func longSearch(rng *rand.Rand) client.Need {
	const fallbacksMax = 16
	need := costlySearch(rng.IntN(1000), fallbacksMax-1)
	need.Resource = "retired"
	need.Else = append(need.Else, client.Fallback{Resource: reserveID(rng.IntN(reserveSize))})
	return need
}

// longNote is as long as a note may be, and hardly compresses.
func longNote(rng *rand.Rand) string {
	note := make([]byte, noteBytesMax)
	for i := range note {
		note[i] = byte('!' + rng.IntN('~'-'!'))
	}
	return string(note)
}
