package bayou_test

import (
	"fmt"
	"reflect"
	"runtime"
	"testing"

	"emberline/internal/bayou"
	"emberline/internal/booking"
)

func TestAPagedTailReadsBackAsItWas(t *testing.T) {
	reads := 0
	plain, paged := newSite(2, 100), newSite(2, 100)
	paged.SetPaging(bayou.Paging{NewScratch: func() bayou.Scratch {
		return func(data []byte) func() string {
			kept := string(data)
			return func() string { reads++; return kept }
		}
	}})
	credentials := []*bayou.Credentials{bayou.NewCredentials(3, "ana"), bayou.NewCredentials(3, "bo")}
	var writes []*bayou.Write
	for i := range 12_000 {
		r := booking.Request{Op: booking.Cancel, By: dispatcher, Booking: fmt.Sprint("b:", i)}
		w := &bayou.Write{Name: bayou.Name{Stream: bayou.Stream(3 + i%2), Seq: uint64(1 + i/2)}, Stamp: bayou.Stamp(i), ID: fmt.Sprint("w:", i), Body: r.Encode()}
		if i%2 == 0 {
			w.Proof = &bayou.Proof{Before: bayou.Digest{31: byte(i)}, Signature: bayou.Signature{63: byte(i % 3)}, Credentials: credentials[i/2%2]}
		}
		writes = append(writes, w)
	}
	var seen [2][]any
	for i, s := range []*site{plain, paged} {
		s.receive(t, bayou.NewPeer(), writes[:9000])
		s.receive(t, bayou.NewPeer(), writes[9002:]) // which are parked
		s.finishReplay()
		s.receive(t, bayou.NewPeer(), writes[9000:9002])
		s.finishReplay()
		runtime.GC()
		seen[i] = append(seen[i], s.view.Tentative().Sum(), s.Offer(bayou.NewPeer(), bayou.Quota{Writes: 500, Bytes: 1 << 30}))
		for step, want := range writes {
			w, result := s.view.Execution(step)
			if found := s.FindTentative(want.ID); !reflect.DeepEqual(w, want) || !reflect.DeepEqual(found, want) {
				t.Fatalf("step %d has %+v, and its id finds %+v, not %+v", step, w, found, want)
			}
			seen[i] = append(seen[i], result)
		}
	}
	if !reflect.DeepEqual(seen[0], seen[1]) || reads == 0 {
		t.Errorf("after %d pages were read, the results differ, or nothing is tested", reads)
	}
}
