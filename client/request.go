package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/cenkalti/backoff/v5"
	"github.com/go-json-experiment/json"
)

const (
	answerBytesMax  = 1 << 30
	problemBytesMax = 2 << 20  // the refusal of a force may name 16,384 replicas
	smallBodyBytes  = 16 << 10 // not worth watching, which would send it apart from its headers
	retryFirst      = 50 * time.Millisecond
	retryMax        = time.Second
)

// An Option adjusts one request.
type Option func(*request)

// View reads from the given view. The default is Tentative, which includes Committed.
func View(view State) Option {
	return func(r *request) { r.query.Set("view", string(view)) }
}

// Timeout is how long a replica that is behind the session may take to catch up.
func Timeout(d time.Duration) Option {
	return func(r *request) {
		r.wait = d
		r.query.Set("timeout", d.String())
	}
}

// WaitCommitted waits up to d for a final result, and then settles for the tentative one.
func WaitCommitted(d time.Duration) Option {
	return func(r *request) {
		r.query.Set("wait", string(Committed))
		Timeout(d)(r)
	}
}

// Urgent lets the write of a Submit pass its site's backlog. If it depends on that backlog it waits
// its turn, and Result.Queued says so. A waiting write can be sent again as urgent.
func Urgent() Option {
	return func(r *request) { r.query.Set("urgent", "true") }
}

// FirstSentWith is for one write that is sent again in a later call. Given what Session returned just before the
// first, the write supersedes no more than it would have then.
func FirstSentWith(session string) Option {
	return func(r *request) { r.firstSession = cmp.Or(session, "0") }
}

// SentBefore is for writes that are sent again in a later call, and that another replica may have stored without answering.
// They then get no cover, and are Pending where that copy could undo Keep. Within one call the client sees to this itself.
func SentBefore() Option {
	return func(r *request) { r.query.Set("retry", "true") }
}

// Waited says how long ago the user made the write of a Submit. An edit then counts from that time.
func Waited(d time.Duration) Option {
	return func(r *request) { r.query.Set("waited", d.String()) }
}

// NotingRetry has the client set declared if it declares a retry. A tentative rejection then doesn't stand, since the other copy may succeed.
func NotingRetry(declared *bool) Option {
	return func(r *request) { r.declared = declared }
}

// BookedBefore is for a write that is sent again after a tentative answer of Booked. The client then doesn't declare a retry,
// since a copy that is Pending would not keep those slots. It knows this itself of the answers that it has lately had.
func BookedBefore() Option {
	return func(r *request) { r.booked = true }
}

// PageSize is how many items of a list are fetched at a time.
func PageSize(n int) Option {
	return func(r *request) { r.query.Set("limit", strconv.Itoa(n)) }
}

// OnForgotten has the client call tell before it yields a page of a list that lacks a closed season, with the time
// before which the replica has forgotten the bookings. Only voters keep those.
func OnForgotten(tell func(before time.Time)) Option {
	return func(r *request) { r.onForgotten = tell }
}

// WithRows gives Entry.Row in the entries of Log and Results, and Entry.Body in those of Log.
func WithRows() Option {
	return func(r *request) { r.query.Set("rows", "true") }
}

type request struct {
	method, path string
	query        url.Values
	body         []byte
	file         io.Reader     // sent in place of body
	wait         time.Duration // how long the replica was asked to hold its answer
	moved        func()        // if set, it is called as the body is sent
	firstSession string
	booked       bool         // one of its writes has been answered so
	declared     *bool        // see NotingRetry
	unconnected  *atomic.Bool // the latest attempt asked for a connection and got none, so it sent nothing
	stale        bool         // the latest answer was
	onForgotten  func(before time.Time)

	// These are a stream's.
	lastEvent string
	asked     time.Time     // when a stream of the log was to start, until it has done so
	opening   time.Duration // how long the last opening took that was too slow
	gone      []string      // the replicas that have archived its position
	hasOthers bool          // a 410 takes it to the next replica, which must get the session as it was

	// A write keeps its place in flight and its tokens from one attempt to the next. With the session as it is
	// by then, it would supersede changes that were made after its first copy.
	placed bool
	tokens []string
}

func newRequest(method, path string, opts []Option) *request {
	r := &request{method: method, path: path, query: url.Values{}}
	for _, opt := range opts {
		opt(r)
	}
	return r
}

// ofVoters reports whether only a voter can answer, so that another replica's 410 is no reason to give up.
func (r *request) ofVoters() bool {
	return r.path == "/v1/log" || strings.HasSuffix(r.path, "/history")
}

func newBackOff() *backoff.ExponentialBackOff {
	b := backoff.NewExponentialBackOff()
	b.InitialInterval, b.MaxInterval = retryFirst, retryMax
	return b
}

// call sends r until a replica answers or refuses it. It is safe to repeat, because every
// write in it has an id.
func call[T any](ctx context.Context, c *Client, r *request) (T, error) {
	return callWithin(ctx, c, r, new(vigil[T]))
}

// callWithin is call as a part of a wait, which may have begun.
func callWithin[T any](ctx context.Context, c *Client, r *request, wait *vigil[T]) (_ T, err error) {
	defer c.begin(r)(&err)
	if r.body != nil {
		leave, err := c.enter(ctx, r)
		if err != nil {
			return *new(T), err
		}
		defer leave()
		if r.firstSession, err = c.join(ctx, r.firstSession); err == nil {
			r.tokens, err = c.shortSession(ctx)
		}
		if r.placed = true; err != nil {
			return *new(T), err
		}
	}
	return repeat(ctx, c, r, wait)
}

// repeat makes the attempts of a call.
func repeat[T any](ctx context.Context, c *Client, r *request, wait *vigil[T]) (answer T, err error) {
	var earlier error
	var silent []string // the replicas that may have stored the write
	attempt := func(url string) error {
		if !r.booked && slices.ContainsFunc(silent, func(other string) bool { return other != url }) {
			if SentBefore()(r); r.declared != nil {
				*r.declared = true
			}
		}
		for {
			began, part := time.Now(), wait.nextPart(r)
			answer = *new(T)
			err := c.fetch(ctx, url, r, part, &answer)
			if err = wait.judge(r, began, part, answer, err); r.body != nil {
				if MayBeStored(err) && !r.unconnected.Load() {
					silent = append(silent, url)
				}
				earlier = following(earlier, err)
			}
			if err != errPartOver {
				return err
			} else if wait.over() {
				answer, err = wait.outcome()
				return err
			}
		}
	}
	atReplica, pause := c.walk(), newBackOff()
	for tried, left := 1, cmp.Or(c.attempts, attemptsPerReplica*len(c.urls)); ; tried++ {
		err = atReplica(attempt)
		if err == errCutShort || !wait.begun() {
			left--
		}
		forAVoter := r.ofVoters() && errors.Is(err, ErrTruncated) && tried < len(c.urls)
		switch {
		case err == nil, err == errNoReplica, Refused(err) && !forAVoter:
			return answer, err
		case ctx.Err() != nil:
			return answer, context.Cause(ctx)
		case wait.over(), wait.begun() && left <= 0:
			return wait.outcome()
		case left <= 0:
			return answer, err
		}
		select {
		case <-time.After(pause.NextBackOff()):
		case <-ctx.Done():
			return answer, context.Cause(ctx)
		}
	}
}

// callOnce is call for a request that is not safe to repeat, and whose answer is short.
func callOnce[T any](ctx context.Context, c *Client, r *request) (answer T, err error) {
	err = c.once(ctx, r, func(body io.Reader) error {
		return json.UnmarshalRead(io.LimitReader(body, problemBytesMax), &answer)
	})
	return answer, err
}

func (c *Client) once(ctx context.Context, r *request, read func(body io.Reader) error) (err error) {
	defer c.begin(r)(&err)
	return c.walk()(func(url string) error {
		body, err := c.send(ctx, url, r)
		if err != nil {
			return err
		}
		defer body.Close()
		return read(body)
	})
}

// send makes one request within the session, and returns the body of a good answer.
func (c *Client) send(ctx context.Context, url string, r *request) (io.ReadCloser, error) {
	if r.body != nil {
		ctx = r.tracing(ctx)
	}
	if c.onStale != nil && r.path != joinPath {
		r.query.Set("stale", "ok")
	}
	req, err := r.to(ctx, url)
	if err != nil {
		return nil, err
	}
	req.Header.Set("Authorization", c.bearer)
	if r.body != nil {
		req.Header.Set("Content-Type", "application/json")
		if r.moved != nil && len(r.body) > smallBodyBytes {
			req.Body = watched{req.Body, r.moved}
		}
	}
	if r.firstSession != "" {
		req.Header.Set(FirstSessionHeader, r.firstSession)
	}
	if r.lastEvent != "" {
		req.Header.Set("Last-Event-ID", r.lastEvent)
	}

	sent := r.tokens
	if !r.placed {
		leave, err := c.enter(ctx, r)
		if err != nil {
			return nil, err
		}
		defer leave()
		if sent, err = c.shortSession(ctx); err != nil {
			return nil, err
		}
	}
	if len(sent) > 0 {
		req.Header.Set(SessionHeader, joinTokens(sent))
	}
	resp, err := c.do(req)
	if err != nil {
		return nil, err
	}
	token := resp.Header.Get(SessionHeader)
	if r.stale = resp.Header.Get(StaleHeader) == "true"; r.stale && c.onStale != nil {
		c.onStale()
	}
	if resp.StatusCode == http.StatusOK {
		if r.method != http.MethodGet || !slices.Contains(sessionless, r.path) {
			c.session.advance(sent, token)
		}
		if before, err := time.Parse(time.RFC3339, resp.Header.Get(ForgottenHeader)); err == nil && r.onForgotten != nil {
			r.onForgotten(before)
		}
		if r.body != nil && token != "" {
			r.tokens = []string{token} // which has the write's ticket
		}
		return resp.Body, nil
	}
	defer resp.Body.Close()
	problem := readProblem(resp)
	if token != "" && !showsNothing(r.method, problem) && !(r.hasOthers && problem.Status == http.StatusGone) {
		c.session.advance(sent, token)
		r.tokens = []string{token}
	}
	return nil, problem
}

// do fails for an answer that is not a replica's, as it does for silence: a proxy's 404 or a sign-in page's 200 says nothing about the request.
// A replica sends both headers, of which a proxy may drop one. A proxy's 413 is taken at its word, since only a smaller request can pass it.
func (c *Client) do(req *http.Request) (*http.Response, error) {
	resp, err := c.http.Do(req)
	if err != nil || resp.Header.Get(ReleaseHeader) != "" || resp.Header.Get(SessionHeader) != "" || resp.StatusCode == http.StatusRequestEntityTooLarge {
		return resp, err
	}
	resp.Body.Close()
	return nil, &url.Error{Op: req.Method, URL: req.URL.Redacted(),
		Err: fmt.Errorf("no replica answered: status %d is not an Emberline answer, but perhaps a proxy's or a sign-in page's", resp.StatusCode)}
}

// to makes the request for one replica. A query that is too long for a URL goes as the body.
func (r *request) to(ctx context.Context, url string) (*http.Request, error) {
	query := r.query.Encode()
	if r.method != http.MethodGet || len(query) <= lineBytesMax {
		return http.NewRequestWithContext(ctx, r.method, strings.TrimSuffix(url+r.path+"?"+query, "?"), cmp.Or[io.Reader](r.file, bytes.NewReader(r.body)))
	}
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, url+r.path, strings.NewReader(query))
	if err == nil {
		req.Header.Set(MethodOverrideHeader, http.MethodGet)
		req.Header.Set("Content-Type", "application/x-www-form-urlencoded")
	}
	return req, err
}

// tracing sets unconnected. An error can't tell that, since a dial that outlasts the patience fails just as a silent replica does.
func (r *request) tracing(ctx context.Context) context.Context {
	var connected, unconnected atomic.Bool // the transport may try again by itself
	r.unconnected = &unconnected
	return httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		GetConn: func(string) { unconnected.Store(!connected.Load()) },
		GotConn: func(httptrace.GotConnInfo) { connected.Store(true); unconnected.Store(false) },
	})
}

// enter waits for a place among the requests in flight.
func (c *Client) enter(ctx context.Context, r *request) (leave func(), err error) {
	places := c.inFlight
	if r.query.Has("wait") {
		places = c.waiting
	}
	select {
	case places <- struct{}{}:
		return func() { <-places }, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func readProblem(resp *http.Response) *Problem {
	var p Problem
	if err := json.UnmarshalRead(io.LimitReader(resp.Body, problemBytesMax), &p); err != nil {
		p = Problem{Title: http.StatusText(resp.StatusCode), Detail: "the answer is not a problem document"}
	}
	p.Status = resp.StatusCode
	return &p
}
