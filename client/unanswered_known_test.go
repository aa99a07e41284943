package client_test

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"

	"emberline/client"
	"emberline/internal/knownbug"
)

func TestEachOfManyLostEditsInARowComesBeforeTheNext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := new(script) // which loses every answer
		c := client.New(client.Config{URLs: []string{"http://a"}, HTTP: &http.Client{Transport: s}})
		var symptom error
		last := ""
		for i := range 70 {
			s.sent = nil
			if _, err := c.Submit(t.Context(), client.Write{ID: fmt.Sprintf("c%d:1", i)}); !client.MayBeStored(err) {
				t.Fatal(err)
			}
			session := strings.Fields(s.sent[0])[1]
			if session == last {
				symptom = errors.New("a lost edit and the next, under another CLIENT, have the same session")
			}
			last = session
		}
		knownbug.Stands(t, "order-10", symptom)
	})
}
