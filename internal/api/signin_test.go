package api

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"emberline/client"
	"emberline/internal/node"
	"emberline/internal/trust"
)

func TestSignInCodeGivesItsMakersTokenOnce(t *testing.T) {
	c := newCluster(t)
	s := c.voter(node.Config{})
	s.raw("POST /v1/sign-in-codes", "", "Authorization", "").want(t, http.StatusUnauthorized, "Authorization")
	signIn := func(code string) reply {
		return s.raw("POST /v1/sign-in", fmt.Sprintf(`{"code": %q}`, code), "Authorization", "")
	}

	token := c.token(trust.Crew)
	crew := client.New(client.Config{URLs: []string{s.url}, Token: token})
	withdrawn, code := must(crew.NewSignInCode(t.Context())), must(crew.NewSignInCode(t.Context()))
	if code.Link != s.url+"/#code="+code.Code || !strings.HasPrefix(code.QR[0], "11111110") {
		t.Errorf("no link or no QR code: %v", code)
	}
	signIn(withdrawn.Code).want(t, http.StatusNotFound, "code")

	var winners atomic.Int32
	var phones sync.WaitGroup
	for range 5 {
		phones.Go(func() {
			if strings.Contains(signIn(strings.ToLower(strings.ReplaceAll(code.Code, "-", " "))).text, token) {
				winners.Add(1)
			}
		})
	}
	phones.Wait()
	same(t, winners.Load(), 1)

	code = must(crew.NewSignInCode(t.Context()))
	id := must(s.server.Identity.Verify(token)).Token.ID.String()
	must(s.Submit(t.Context(), client.Write{Revoke: &client.Revoke{Token: id}}, final))
	signIn(code.Code).want(t, http.StatusNotFound, "code")
}

func TestSignInCodesLapseAndCannotBeGuessedAt(t *testing.T) {
	var book codeBook
	now := time.Now()
	status := func(code, address string) int {
		_, err := book.redeem(code, address, now)
		if p, refused := errors.AsType[*client.Problem](err); refused {
			return p.Status
		}
		return http.StatusOK
	}

	code := must(book.issue("token", now))
	now = now.Add(codeLife)
	same(t, status(code, "phone"), http.StatusNotFound)

	code = must(book.issue("token", now))
	for range guessesEachMax {
		same(t, status("wrong", "thief"), http.StatusNotFound)
	}
	same(t, status(code, "thief"), http.StatusTooManyRequests)
	same(t, status(code, "phone"), http.StatusOK)

	now = now.Add(codeLife) // so that codes are short again
	code = must(book.issue("token", now))
	for i := range guessesMax {
		status("wrong", fmt.Sprint(i))
	}
	same(t, status(code, "yet another"), http.StatusTooManyRequests)
	long := must(book.issue("another token", now))
	same(t, []int{len(long), status(long, "yet another")}, []int{19, http.StatusOK})
	now = now.Add(time.Minute)
	same(t, status(code, "phone"), http.StatusOK)

	for i := range codesMax {
		must(book.issue(fmt.Sprint(i), now))
	}
	if _, err := book.issue("one more", now); err == nil {
		t.Error("the book has no ceiling")
	}
}
