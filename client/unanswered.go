package client

import (
	"regexp"
	"strings"
	"sync"
)

// lossesMax bounds the length of the token that counts them.
const lossesMax = 64

// unanswered keeps an edit whose answer was lost from superseding the session's next one. Counters see to that within
// one CLIENT. Otherwise the session must be told, since it lacks the place that a replica may have given the lost edit.
type unanswered struct {
	mu     sync.Mutex
	losses int    // what the session must be told: one more than any lost call can have carried
	told   int    // what it has been told, until a write with that is answered
	client string // of the lost writes
}

// severalClients is no CLIENT, since no id has a space.
const severalClients = " "

var counter = regexp.MustCompile(`:[1-9][0-9]{0,10}$`)

// clientOf returns the CLIENT of some writes. A plan is ordered by its steps' ids, and so counts as one of its own.
func clientOf(writes []Write) (client string) {
	for i := range writes {
		if w := &writes[i]; w.Plan != nil {
			client = joinClients(client, w.ID+"/")
		} else {
			client = joinClients(client, counter.ReplaceAllString(w.ID, ":"))
		}
	}
	return client
}

func joinClients(known, client string) string {
	if known == "" || known == client {
		return client
	}
	return severalClients
}

// lossToken is the session token for so many lost answers. A replica of 0.4.0 takes it for commit 0.
func lossToken(losses int) string { return strings.Repeat("0", 1+min(losses, lossesMax)) }

// sending comes before writes are sent in a session. The caller must then call done with their error.
func (u *unanswered) sending(s *session, writes []Write) (done func(error)) {
	client := clientOf(writes)
	u.mu.Lock()
	defer u.mu.Unlock()
	known := u.losses
	tells := known > 0 && joinClients(u.client, client) == severalClients
	if tells {
		s.advance([]string{lossToken(known - 1)}, lossToken(known))
		u.told = known
	}
	return func(err error) {
		u.mu.Lock()
		defer u.mu.Unlock()
		if MayBeStored(err) {
			u.losses, u.client = u.told+1, joinClients(u.client, client)
		} else if err == nil && tells && u.losses == known {
			u.losses, u.told, u.client = 0, 0, ""
		}
	}
}
