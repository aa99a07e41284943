package replica

import (
	"fmt"
	"testing"
	"time"

	"emberline/internal/bayou"
	"emberline/internal/session"
)

func TestASessionOutlastsAnyNumberOfRestarts(t *testing.T) {
	g, codec, s := laptopAfter(t), session.NewCodec("cluster"), Session{}
	elsewhere := Session{Writes: []bayou.Name{{Stream: 1 << 40, Seq: 1}}}
	for i := range 260 {
		g.restart()
		g.submit(&elsewhere, sending(fmt.Sprint("b:", i), bookingT14))
		g.send(&s, sending(fmt.Sprint("a:", i), bookingT14))
		s = must(codec.Decode(codec.Encode(s)))
	}
	g.pass(time.Minute, func() { _ = g.read(Session{}, Tentative) })
	if err := g.read(s, Tentative); err != nil {
		t.Errorf("the replica that has all the session's writes answers: %v", err)
	}
	if laptopAfter(t).read(s, Tentative) == nil || g.read(elsewhere, Tentative) == nil {
		t.Errorf("a replica that lacks a write of %v or of %v has answered", s.Writes, elsewhere.Writes)
	}
}
