package e2e

import (
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"time"

	"emberline/client"
)

// fleet has T-22 about 10 km from T-14, T-31 out of its reach, and a helicopter for bulk.
func fleet() []client.Write {
	var writes []client.Write
	for _, r := range []client.Resource{
		{ID: "T-14", Kind: "tender", Lat: 44.06, Lon: -121.31, InService: true},
		{ID: "T-15", Kind: "tender", Lat: 44.06, Lon: -121.31},
		{ID: "T-22", Kind: "tender", Lat: 44.15, Lon: -121.33, InService: true},
		{ID: "T-31", Kind: "tender", Lat: 44.30, Lon: -121.17, InService: true},
		{ID: "H-1", Kind: "helicopter", Lat: 44.09, Lon: -121.20, InService: true},
	} {
		writes = append(writes, client.Write{PutResource: &r})
	}
	return writes
}

var afternoon = time.Date(2027, time.August, 3, 14, 0, 0, 0, time.UTC)

// bookTender always wants the same afternoon: the first gets T-14/0, the second T-22/2, the third nothing.
func bookTender(id string) client.Write {
	return client.Write{ID: id, Book: &client.Book{Crew: "Engine 41", Needs: []client.Need{{
		Resource: "T-14",
		Start:    afternoon,
		End:      afternoon.Add(4 * time.Hour),
		Else:     []client.Fallback{{Resource: "T-15"}, {Kind: "tender", WithinKM: 20}},
	}}}}
}

// bookFlights books the helicopter hour after hour. Two crews that do so clash.
func bookFlights(crew string, count int) []client.Write {
	writes := make([]client.Write, count)
	for i := range writes {
		start := afternoon.Add(time.Duration(i) * time.Hour)
		writes[i] = client.Write{ID: fmt.Sprintf("%s:%d", crew, i+1), Book: &client.Book{
			Crew:  crew,
			Needs: []client.Need{{Resource: "H-1", Start: start, End: start.Add(time.Hour)}},
		}}
	}
	return writes
}

// bulkyFlights have notes that hardly compress, so a few thousand outgrow the store's caches.
func bulkyFlights(crew string, count int) []client.Write {
	flights, noise := bookFlights(crew, count), rand.NewChaCha8([32]byte{})
	for _, w := range flights {
		note := make([]byte, 400)
		_, _ = noise.Read(note) // never fails
		w.Book.Note = hex.EncodeToString(note)
	}
	return flights
}

func cancelOf(id, booking string) client.Write {
	return client.Write{ID: id, Cancel: &client.Cancel{Booking: booking}}
}
