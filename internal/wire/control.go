package wire

import (
	"fmt"

	"github.com/fxamacker/cbor/v2"

	"emberline/internal/bayou"
)

const (
	// ListMax bounds the names in a Hello or a Have, and the members in a Config.
	ListMax = 1 << 17
	// SealersMax bounds the voters' keys that a cluster has in its whole life.
	SealersMax = 1024

	controlBytesMax = 4 << 20
	textBytesMax    = 300 // of a name, a site or an address; a host and port take up to 259
)

// Unknown keys are skipped, so a later release can add fields within one link version.
var controlDecoder = must(cbor.DecOptions{
	MaxArrayElements: ListMax,
	MaxMapPairs:      64,
	MaxNestedLevels:  8,
	IndefLength:      cbor.IndefLengthForbidden,
	TagsMd:           cbor.TagsForbidden,
}.DecMode())

// must unwraps the result of a call that only a bug in this package can make fail.
func must[T any](v T, err error) T {
	if err != nil {
		panic(fmt.Sprintf("wire: %v", err))
	}
	return v
}

// A pair is a bayou.Name as an array, without the names of its fields.
type pair struct {
	_      struct{} `cbor:",toarray"`
	Stream bayou.Stream
	Seq    uint64
}

func pairsOf(names []bayou.Name) []pair {
	pairs := make([]pair, len(names))
	for i, n := range names {
		pairs[i] = pair{Stream: n.Stream, Seq: n.Seq}
	}
	return pairs
}

func namesOf(pairs []pair) []bayou.Name {
	var names []bayou.Name
	for _, p := range pairs {
		names = append(names, bayou.Name{Stream: p.Stream, Seq: p.Seq})
	}
	return names
}

type helloBody struct {
	Hello
	Pairs []pair `cbor:"4,keyasint,omitempty"`
}

func appendControl(frame []byte, v any) []byte {
	return append(frame, must(cbor.Marshal(v))...)
}

func decodeControl(body []byte, v any) error {
	if len(body) > controlBytesMax {
		return fmt.Errorf("%d bytes, of at most %d", len(body), controlBytesMax)
	}
	return controlDecoder.Unmarshal(body, v)
}

func checkText(texts ...string) error {
	for _, s := range texts {
		if len(s) > textBytesMax {
			return fmt.Errorf("a name or address of %d bytes, of at most %d", len(s), textBytesMax)
		}
	}
	return nil
}

func decodeHello(body []byte) (Hello, error) {
	var h helloBody
	if err := decodeControl(body, &h); err != nil {
		return Hello{}, err
	}
	h.Tips = namesOf(h.Pairs)
	return h.Hello, checkText(h.Self.Name, h.Self.Site, h.Self.Addr, h.Build.Name)
}

func decodeStatus(body []byte) (Status, error) {
	var s Status
	if err := decodeControl(body, &s); err != nil {
		return Status{}, err
	}
	return s, checkText(s.Primary, s.Refer)
}

func decodeHave(body []byte) (Have, error) {
	var pairs []pair
	if err := decodeControl(body, &pairs); err != nil {
		return Have{}, err
	}
	return Have{Names: namesOf(pairs)}, nil
}

func decodeConfig(body []byte) (c Config, err error) {
	if err := decodeControl(body, &c); err != nil {
		return Config{}, err
	}
	for _, m := range c.Members {
		if err := checkText(m.Name, m.Site, m.Addr); err != nil {
			return Config{}, err
		}
	}
	if len(c.Sealers) > SealersMax {
		return Config{}, fmt.Errorf("%d sealers, of at most %d", len(c.Sealers), SealersMax)
	}
	return c, checkClaims(c.Claims)
}

func decodeSites(body []byte) (Sites, error) {
	var sites Sites
	if err := decodeControl(body, &sites); err != nil {
		return nil, err
	}
	for _, s := range sites {
		if err := checkText(s.Name); err != nil {
			return nil, err
		}
	}
	return sites, nil
}

func decodeHashes(body []byte) (m Hashes, err error) {
	if err := decodeControl(body, &m); err != nil {
		return m, err
	}
	if n := len(m.Commits); n == 0 || n > HashesMax || len(m.Hashes) != 0 && len(m.Hashes) != n {
		return m, fmt.Errorf("%d hashes for %d commits", len(m.Hashes), n)
	}
	return m, nil
}

func decodeClocks(body []byte) (clocks Clocks, err error) {
	if err := decodeControl(body, &clocks); err != nil {
		return nil, err
	}
	for _, c := range clocks {
		if err := checkText(c.Name); err != nil {
			return nil, err
		}
	}
	return clocks, nil
}

func decodeCensus(body []byte) (Census, error) {
	var census Census
	if err := decodeControl(body, &census); err != nil {
		return nil, err
	}
	return census, census.check()
}

func (c Census) check() error {
	for _, r := range c {
		if err := checkText(r.Name, r.Site, r.Release); err != nil {
			return err
		}
	}
	return nil
}
