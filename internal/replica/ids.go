package replica

import (
	"encoding/base32"
	"encoding/binary"
	"math/rand/v2"
	"strconv"
	"strings"

	"emberline/client"
)

// idSource gives ids to writes that come without. It has a series for each name. The ids have the form CLIENT:COUNTER,
// which is cheap on the link and in memory, and 60 random bits keep those of two series apart.
type idSource struct{ series map[string]*idSeries }

type idSeries struct {
	prefix string
	last   uint64
}

// seriesMax is how many names' series are kept. A name that has lost its own starts another.
const seriesMax = 1024

func (ids *idSource) next(name string, random *rand.Rand) string {
	s := ids.series[name]
	if s == nil {
		if ids.series == nil || len(ids.series) >= seriesMax {
			ids.series = map[string]*idSeries{}
		}
		text := strings.ToLower(base32.StdEncoding.EncodeToString(binary.BigEndian.AppendUint64(nil, random.Uint64())))
		s = &idSeries{prefix: client.OwnedBy("auto."+text[:6]+"."+text[6:12], name) + ":"}
		ids.series[name] = s
	}
	s.last++
	return s.prefix + strconv.FormatUint(s.last, 10)
}

// drop makes a name start a new series.
func (ids *idSource) drop(name string) { delete(ids.series, name) }
