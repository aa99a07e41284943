package torture

import (
	"context"
	"hash/crc32"
	"time"

	"emberline/client"
	"emberline/internal/lab/traffic"
)

// reuseID sends a write that is not a retry under a used id, here or elsewhere.
func (c *crew) reuseID(ctx context.Context) {
	own, others := c.pick(), c.overheard(c.rng)
	var w client.Write
	switch roll := c.rng.IntN(100); {
	case roll < 30 && others.Book != nil && c.author != "":
		w = others // the very same write, from another author
	case roll < 45 && own.Book != nil:
		book := *own.Book
		book.Note = "only the note is different"
		w = client.Write{ID: own.ID, Book: &book}
	case roll < 50:
		var first client.Write
		first, w = lookAlikes(c.newID())
		c.submit(ctx, []client.Write{first})
	default:
		w = c.imposter(own.ID)
	}
	if c.chance(70) {
		c.roam()
	}
	c.reused = append(c.reused, w.ID)
	c.submit(ctx, []client.Write{w})
}

// imposter is a different write under a used id. Its window is off the grid of all other writes, and
// the same for each use of the id, so that a result tells the checker which of them won.
func (c *crew) imposter(id string) client.Write {
	const offGrid = 7 * time.Minute
	sum := crc32.ChecksumIEEE([]byte(id))
	start := traffic.SeasonStart.Add(time.Duration(sum%uint32(c.days*24))*time.Hour + offGrid)
	need := client.Need{Resource: c.resources[sum%uint32(len(c.resources))], Start: start, End: start.Add(time.Hour)}
	return client.Write{ID: id, Book: &client.Book{Needs: []client.Need{need}, Crew: "imposter"}}
}

// lookAlikes are two bookings that the first version of the store took for one, because it compared
// 32 bits of a hash. Chance would find such a pair once in 4 billion tries.
func lookAlikes(id string) (first, second client.Write) {
	start := time.Date(2027, time.August, 3, 14, 0, 0, 0, time.UTC)
	book := func(resource, note string) client.Write {
		return client.Write{ID: id, Book: &client.Book{Needs: []client.Need{{Resource: resource, Start: start, End: start.Add(4 * time.Hour)}}, Note: note}}
	}
	return book("T-14", "order 6250"), book("T-22", "order 16366")
}
