package main

import (
	"reflect"
	"testing"
	"time"

	"emberline/client"
)

func TestAtLevel3AnAmendAsksAgainForWhatIsOver(t *testing.T) {
	hour := func(h int) time.Time { return time.Date(2027, time.August, 3, h, 0, 0, 0, time.UTC) }
	need := func(unit string, from, to int) client.Need {
		return client.Need{Resource: unit, Start: hour(from), End: hour(to)}
	}
	var d desk
	d.reading.Now = hour(12).Add(time.Second)
	over := d.over([]client.Slot{{Resource: "A", Start: hour(6), End: hour(18)}})
	for _, c := range []struct {
		typed client.Need
		want  []client.Need
	}{
		{need("B", 6, 20), []client.Need{need("B", 12, 20), need("A", 6, 12)}},
		{need("A", 11, 20), []client.Need{need("A", 6, 20)}},
		{need("A", 14, 20), []client.Need{need("A", 14, 20), need("A", 6, 12)}},
		{need("B", 6, 10), nil},
	} {
		if got, err := d.restating([]client.Need{c.typed}, over); !reflect.DeepEqual(got, c.want) || (err != nil) != (c.want == nil) {
			t.Errorf("%v becomes %v, %v; want %v", c.typed, got, err, c.want)
		}
	}
}
