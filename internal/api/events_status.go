package api

import (
	"sync"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"emberline/client"
)

var statusParam = param{name: "status", schema: yes, doc: "give true for the answer of /v1/status once a second"}

const statusEvery = time.Second

// A sharedStatus is read and encoded once for all the streams that send it at about the same time.
type sharedStatus struct {
	read func() *client.Status

	mu      sync.Mutex
	at      time.Time
	encoded jsontext.Value
}

func (s *sharedStatus) get() (_ jsontext.Value, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if time.Since(s.at) > statusEvery/10 {
		if s.encoded, err = json.Marshal(s.read(), encodeOptions); err == nil {
			s.at = time.Now()
		}
	}
	return s.encoded, err
}
