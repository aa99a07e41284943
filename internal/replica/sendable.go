package replica

import (
	"fmt"

	"emberline/internal/booking"
)

// A peer ends its link at a body that fails booking.Check, and all later writes of the stream would wait behind that
// for ever. So a replica runs that check on each body before it stores it.

// makeSendable takes a decision back if no peer would take its copy. The API has checked the request, so what has
// made the copy too large is a padded ticket, or the answer beside one. The write is then pending, as if it had no ticket.
func (o *offers) makeSendable(w *accepted, d *decision) {
	body := o.sv.db.rules.OfferedBody()
	if !d.isNew {
		return
	} else if !d.first {
		body = d.request.Encode()
	}
	if booking.Check(body) == nil {
		return
	}
	*d = decision{request: *w.request, isNew: true}
	o.place(&d.request, w, nil, true)
	d.request.Pend(o.sv.db.log.Tables())
	if err := booking.Check(d.request.Encode()); err != nil {
		panic(fmt.Sprintf("no peer would take the bare copy of %q, made at the site %q: %v", w.id, d.request.Site, err))
	}
}
