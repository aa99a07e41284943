package api

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"image/color"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/boombuler/barcode/qr"
	"github.com/danielgtaylor/huma/v2"

	"emberline/client"
	"emberline/internal/trust"
)

const (
	// Crockford's base 32, which has no letters that pass for digits. Eight of them are 40 bits.
	codeAlphabet = "0123456789ABCDEFGHJKMNPQRSTVWXYZ"
	codeLength   = 8
	// A code of this length has 80 bits, and needs no limit on guesses.
	longCodeLength = 16
	codeLife       = 5 * time.Minute
	codesMax       = 256

	// So many wrong codes are tried in a minute: from one address, and from all together.
	guessesEachMax = 10
	guessesMax     = 300
)

// signIns serves the routes by which a token passes to another device.
type signIns struct {
	log   *slog.Logger
	gate  *gate
	codes codeBook
}

func (si *signIns) routes() []route {
	return []route{{
		method: http.MethodPost, path: "/v1/sign-in-codes", rights: trust.Read, sessionless: true, serve: si.makeCode,
		name: "make-sign-in-code", summary: "A short code by which another device gets the caller's own token, once",
		params: []param{pageParam}, answer: client.SignInCode{}, problems: []int{http.StatusTooManyRequests},
	}, {
		method: http.MethodPost, path: "/v1/sign-in", sessionless: true, serve: si.signIn,
		name: "sign-in", summary: "Use up a code of this replica's, and get its token",
		body: client.SignIn{}, answer: client.SignedIn{},
		problems: []int{http.StatusForbidden, http.StatusNotFound, http.StatusRequestTimeout, http.StatusRequestEntityTooLarge, http.StatusTooManyRequests},
	}}
}

var pageParam = param{name: "page", schema: huma.Schema{Type: huma.TypeString, Pattern: `^(https?://([A-Za-z0-9._-]{1,253}|\[[0-9A-Fa-f:.]{2,45}\])(:[0-9]{1,5})?(/[!"$->@-~]{0,200})?)?$`},
	doc: "behind a proxy, give the address of the page, as in https://example.org/fleet/"}

var pageForm = regexp.MustCompile(pageParam.schema.Pattern)

// pageAddress has no final slash. Only the caller knows it behind a proxy, which may change the scheme, the host and the path.
func (c *call) pageAddress() (string, error) {
	page := c.query.text(pageParam)
	switch _, err := url.Parse(page); {
	case err != nil || !pageForm.MatchString(page):
		return "", invalid(pageParam.name, quote(page)+" is not the address of a page", pageParam.doc)
	case page != "":
		return strings.TrimSuffix(page, "/"), nil
	case c.r.TLS != nil:
		return "https://" + c.r.Host, nil
	}
	return "http://" + c.r.Host, nil
}

func (si *signIns) makeCode(c *call) (any, error) {
	page, err := c.pageAddress()
	if err != nil {
		return nil, err
	}
	code, err := si.codes.issue(c.bearer, time.Now())
	if err != nil {
		return nil, err
	}
	// A browser sends the fragment to no server, so the code appears in no log.
	answer := &client.SignInCode{Code: code, ExpiresS: codeLife.Seconds(), Link: page + "/#code=" + code}
	if answer.QR, err = squaresOf(answer.Link); err != nil {
		return nil, invalid("Host", "is too long for a QR code", "use the replica's own address")
	}
	si.log.Info("a sign-in code was made", "for", c.caller.Name, "token", c.caller.Token.ID)
	return answer, nil
}

func (si *signIns) signIn(c *call) (any, error) {
	if c.fromOtherSite() { // or any web page could use up the guesses of whoever opens it
		return nil, problem(http.StatusForbidden, "Origin", "is not allowed", "use the replica's own page, or start it with --allow-origin")
	}
	var given client.SignIn
	if err := newBody(c.r.Body).only(&given); err != nil {
		return nil, err
	}
	address, _, _ := net.SplitHostPort(c.r.RemoteAddr)
	token, err := si.codes.redeem(given.Code, address, time.Now())
	if err != nil {
		return nil, err
	}
	caller, err := si.gate.verify(token)
	if err != nil || si.gate.refuseRevoked(caller) != nil {
		return nil, noSuchCode()
	}
	si.log.Info("a sign-in code was used", "for", caller.Name, "token", caller.Token.ID, "from", address)
	return &client.SignedIn{Token: token}, nil
}

func squaresOf(text string) (rows []string, err error) {
	picture, err := qr.Encode(text, qr.M, qr.Auto)
	if err != nil {
		return nil, err
	}
	size := picture.Bounds().Dx()
	for y := range size {
		row := []byte(strings.Repeat("0", size))
		for x := range size {
			if color.GrayModel.Convert(picture.At(x, y)) == (color.Gray{}) {
				row[x] = '1'
			}
		}
		rows = append(rows, string(row))
	}
	return rows, nil
}

// A codeBook holds the tokens that wait to be fetched with a code. It is only ever in memory.
type codeBook struct {
	mu      sync.Mutex
	waiting map[[sha256.Size]byte]waitingToken // by hash, so that a look-up's time says nothing of a code

	since   time.Time // when the count of wrong guesses began
	guesses map[string]int
	total   int
	// Until this time new codes are long, since the guesses have lately been used up.
	longUntil time.Time
}

type waitingToken struct {
	token string
	made  time.Time
}

// lapsed asks both clocks, since the steady one stands still while a laptop sleeps.
func (w waitingToken) lapsed(now time.Time) bool {
	return max(now.Sub(w.made), now.Round(0).Sub(w.made)) >= codeLife
}

var misread = strings.NewReplacer("O", "0", "I", "1", "L", "1", "-", "", " ", "")

func lettersOf(code string) string { return misread.Replace(strings.ToUpper(code)) }

func codeKey(code string) [sha256.Size]byte { return sha256.Sum256([]byte(lettersOf(code))) }

func noSuchCode() *client.Problem {
	return problem(http.StatusNotFound, "code", "is wrong, used or too old", "get a new one from this same machine")
}

// issue keeps one code for each token, so that no holder can fill the book.
func (b *codeBook) issue(token string, now time.Time) (string, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.waiting == nil {
		b.waiting = map[[sha256.Size]byte]waitingToken{}
	}
	maps.DeleteFunc(b.waiting, func(_ [sha256.Size]byte, w waitingToken) bool { return w.token == token || w.lapsed(now) })
	if len(b.waiting) >= codesMax {
		return "", problem(http.StatusTooManyRequests, "", "too many codes are waiting to be used", "try again in a few minutes")
	}
	letters := make([]byte, codeLength)
	if now.Before(b.longUntil) {
		letters = make([]byte, longCodeLength)
	}
	rand.Read(letters)
	for i := range letters {
		letters[i] = codeAlphabet[int(letters[i])%len(codeAlphabet)]
	}
	code := string(bytes.Join(slices.Collect(slices.Chunk(letters, 4)), []byte("-")))
	b.waiting[codeKey(code)] = waitingToken{token, now}
	return code, nil
}

// redeem refuses even a right short code once the guesses are used up, or guessing could go on.
func (b *codeBook) redeem(code, address string, now time.Time) (token string, err error) {
	key := codeKey(code)
	b.mu.Lock()
	defer b.mu.Unlock()
	if now.Sub(b.since) >= time.Minute {
		b.since, b.guesses, b.total = now, map[string]int{}, 0
	}
	w, found := b.waiting[key]
	if b.guesses[address] >= guessesEachMax || b.total >= guessesMax {
		if b.longUntil = now.Add(codeLife); !found || len(lettersOf(code)) < longCodeLength {
			return "", problem(http.StatusTooManyRequests, "", "too many wrong codes have been tried", "wait a minute, or get a new code, which will be longer and work at once")
		}
	}
	delete(b.waiting, key)
	if !found || w.lapsed(now) {
		b.guesses[address]++
		b.total++
		return "", noSuchCode()
	}
	return w.token, nil
}
