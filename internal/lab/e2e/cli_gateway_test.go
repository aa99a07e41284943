package e2e

import (
	"context"
	"net/http"
	"sync/atomic"
	"testing"

	"emberline/internal/lab/cluster"
)

func TestTheCommandLineOutlastsAProxysOwnAnswers(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1})
	u := l.user("voter-1")
	gone := l.through("voter-1", func(w http.ResponseWriter, r *http.Request, _ http.Handler) { http.NotFound(w, r) })
	u.expect("book T-14"+thatDay+"--id e41:1 --wait"+gone, 7, "status 404", "may")
	u.expect("book T-14"+thatDay+"--id e41:1 --wait"+gone+" --url "+l.replica("voter-1").URL, 0, "booked T-14")

	var streams atomic.Int32 // that have been asked for since the restart
	first, restart := context.WithCancel(t.Context())
	defer restart()
	await := u.screen("watch" + l.through("voter-1", func(w http.ResponseWriter, r *http.Request, replica http.Handler) {
		switch {
		case first.Err() == nil:
			replica.ServeHTTP(w, r.WithContext(first))
		case streams.Load() > 2 || r.URL.Path == "/v1/events" && streams.Add(1) > 2:
			replica.ServeHTTP(w, r)
		default:
			http.NotFound(w, r)
		}
	}))
	await("Watching")
	restart()
	await("OUT OF TOUCH")
	l.user("voter-1").expect("amend e41:1 T-22"+thatDay+"--wait", 0)
	await("CHANGED  e41:1 .*T-22")
}
