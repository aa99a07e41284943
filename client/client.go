// Package client is the Go client for Emberline, and declares the JSON of its HTTP API.
//
// A Client keeps the session token, so it sees its own writes and never sees committed
// state go backward, whichever replica answers. It gives every write an id before sending
// it, which makes it safe to send again, at any replica, when an answer is lost.
package client

import (
	"cmp"
	"errors"
	"net/http"
	"strconv"
	"strings"
	"sync/atomic"
	"time"
)

const (
	attemptsPerReplica = 3
	patienceDefault    = 15 * time.Second
	idleConnectionsMax = 256 // to one replica
)

// Config describes a Client. Only URLs and Token are needed.
type Config struct {
	URLs  []string // replicas, the preferred one first
	Token string   // the bearer token
	Name  string   // starts every id that the client assigns; URL-safe

	// Session continues an earlier client's session; see Client.Session.
	Session string
	// Attempts is how often a request is sent before its error is returned. The default
	// is three times for each replica.
	Attempts int
	// Patience is how long a silent replica is given, beyond any waiting that the request
	// asked of it, before the next is tried. The default is 15 seconds.
	Patience time.Duration
	// NoKeep stops the client from setting Keep on the books, amends and plans that leave it open.
	NoKeep bool
	// HTTP sends the requests. It should have no Timeout, which would cut event streams.
	HTTP *http.Client
}

// A Client is one session with a cluster. It is safe for concurrent use.
type Client struct {
	*caller
	urls    []string
	start   *start
	onStale func() // if set, stale answers are allowed
	joiner  joiner // not shared, since a join that fails at these replicas may work at others
}

// caller is what a Client shares with those derived from it by At.
type caller struct {
	http       *http.Client
	bearer     string
	noKeep     bool
	attempts   int
	patience   time.Duration
	idPrefix   string
	counter    atomic.Uint64
	session    session
	answers    answers
	unanswered unanswered
	inFlight   chan struct{}
	waiting    chan struct{} // the places of calls that wait for a commit, which in a cut-off camp would take all the others
}

var defaultHTTP = &http.Client{Transport: NewTransport()}

// NewTransport returns a transport like the default one, for a Config.HTTP that needs other TLS settings. It speaks only HTTP/1.1.
// With HTTP/2, which a proxy may offer, all requests share a connection, and retries go on using one that has died silently.
func NewTransport() *http.Transport {
	var protocols http.Protocols
	protocols.SetHTTP1(true)
	return &http.Transport{
		Protocols:           &protocols,
		Proxy:               http.ProxyFromEnvironment,
		MaxIdleConnsPerHost: idleConnectionsMax,
		IdleConnTimeout:     time.Minute, // less than a replica's, so that it is we who close
	}
}

var errNoReplica = errors.New("client has no replica URL")

// New returns a client. It does no I/O.
func New(cfg Config) *Client {
	shared := &caller{
		http:     cmp.Or(cfg.HTTP, defaultHTTP),
		bearer:   "Bearer " + cfg.Token,
		noKeep:   cfg.NoKeep,
		attempts: cfg.Attempts,
		patience: cmp.Or(cfg.Patience, patienceDefault),
		idPrefix: DrawClient(cmp.Or(cfg.Name, "client"), cfg.Token) + ":",
		inFlight: make(chan struct{}, InFlightMax),
		waiting:  make(chan struct{}, InFlightMax),
	}
	if cfg.Session != "" {
		shared.session.tokens = strings.Split(cfg.Session, ",")
	}
	return shared.at(cfg.URLs)
}

// At returns a client that shares c's session and ids but talks to other replicas, as
// when a crew drives to another camp.
func (c *Client) At(urls ...string) *Client {
	other := c.at(urls)
	other.onStale = c.onStale
	return other
}

// AllowStale returns a client that shares c's session and its choice of replica, and that a replica answers even if it is
// behind that session, where c would get ErrBehind or Pending. Such an answer may lack what the
// session has seen or written. The client calls onStale before it returns one, on the goroutine
// that asked. The session loses nothing, so c keeps its guarantees.
func (c *Client) AllowStale(onStale func()) *Client {
	other := c.at(c.urls)
	other.start, other.onStale = c.start, onStale
	return other
}

func (c *caller) at(urls []string) *Client {
	client := &Client{caller: c, start: &start{lookedAt: time.Now()}, joiner: joiner{turn: make(chan struct{}, 1)}}
	for _, url := range urls {
		client.urls = append(client.urls, strings.TrimRight(url, "/"))
	}
	return client
}

// NewID returns an id of the form CLIENT:COUNTER that no other Client will use.
func (c *Client) NewID() string {
	return c.idPrefix + strconv.FormatUint(c.counter.Add(1), 10)
}

// Session returns the session so far, to be saved and given to Config.Session.
func (c *Client) Session() string { return joinTokens(c.session.current()) }
