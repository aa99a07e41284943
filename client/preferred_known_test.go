package client_test

import (
	"errors"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"emberline/client"
	"emberline/internal/knownbug"
)

// Both replicas have a:1, and only b has a:2, whose answer is still to come.
func TestAWriteThatIsSentAgainDoesNotShowThatTheReplicasAreInTouch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		answer := func(token string) exchange { return exchange{Status: http.StatusOK, Token: token} }
		s := &script{exchanges: []exchange{
			{}, answer("s1"), // a:1
			{Status: http.StatusOK, Takes: 10}, // a:2
			answer("s1,7"), answer(""),         // a read beside an event, and the first look
			answer("s1"), answer(""), // a:1 again, and the second look
			answer("s3"), // a:3
		}}
		c := client.New(client.Config{URLs: []string{"http://a", "http://b"}, HTTP: &http.Client{Transport: s}})
		submit := func(id string) {
			if _, err := c.Submit(t.Context(), client.Write{ID: id}); err != nil {
				t.Error(err)
			}
		}
		submit("a:1")
		time.Sleep(time.Minute)
		go submit("a:2")
		synctest.Wait()
		if _, err := c.Booking(t.Context(), "a:1"); err != nil {
			t.Fatal(err)
		}
		for _, id := range []string{"a:1", "a:3"} {
			synctest.Wait()
			submit(id)
		}
		var symptom error
		if strings.HasPrefix(s.sent[len(s.sent)-1], "a ") {
			symptom = errors.New("the client has returned to a replica that lacks a:2")
		}
		time.Sleep(time.Minute)
		knownbug.Stands(t, "return-1", symptom)
	})
}
