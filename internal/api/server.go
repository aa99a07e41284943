// Package api is a replica's HTTP interface, as docs/api.md describes it.
//
// One table of routes yields both the router and the OpenAPI document. Around each route
// the server reads the session token, checks the bearer, and turns the answer or error
// into JSON. Whatever a client can get wrong becomes a problem document here, before the
// node sees it.
//
// The routes themselves belong to parts, each with only the state that it needs: a reader,
// a writer, a streamer of events, a tracker of positions, the sign-ins and the operator.
package api

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"golang.org/x/net/netutil"

	"emberline/client"
	"emberline/internal/bayou"
	"emberline/internal/disk"
	"emberline/internal/node"
	"emberline/internal/release"
	"emberline/internal/session"
	"emberline/internal/trust"
)

// What a slow or hostile client may cost. strangers.go bounds those without a token further.
const (
	connectionsMax = 16_384                    // more wait in the listen queue
	headerBytesMax = client.InFlightMax * 2040 // room for the tokens of all a session's open requests, from clients that don't join them first
	// strangerHeaderMax is the most bytes of session tokens that are decoded for a caller who has shown no rights.
	strangerHeaderMax = 16 << 10
	headerTimeout     = 10 * time.Second
	requestTimeout    = time.Minute // enough for a full batch over a slow link
	answerTimeout     = time.Minute // from when the answer is ready
	idleTimeout       = 2 * time.Minute
	shutdownGrace     = 2 * time.Second
)

// Config describes a Server.
type Config struct {
	Node     *node.Node
	Identity *trust.Identity
	Log      *slog.Logger
	// TLS, if not nil, is what Serve speaks.
	TLS *tls.Config
	// Origins are the other web sites whose pages may call the API.
	Origins Origins
	// Lab, if not nil, is the node's wall clock. It adds the routes of the test bench.
	Lab *LabClock
}

// A Server answers for one replica.
type Server struct {
	Config
	mux      *http.ServeMux
	tokens   session.Codec
	gate     gate
	document func() ([]byte, error) // built on first use: most laptops are never asked for it

	reads    reader
	writes   writer
	events   streamer
	tracker  tracker
	signIns  signIns
	operator operator
}

// New returns a server for a running node.
func New(cfg Config) *Server {
	s := &Server{Config: cfg, mux: http.NewServeMux(), tokens: session.NewCodec(cfg.Identity.Cluster)}
	s.gate = gate{node: cfg.Node, identity: cfg.Identity}
	s.document = sync.OnceValues(Document)
	s.reads = reader{node: cfg.Node, lab: cfg.Lab}
	s.writes = writer{node: cfg.Node, identity: cfg.Identity, tokens: s.tokens}
	s.events = streamer{node: cfg.Node, log: cfg.Log, gate: &s.gate, reads: &s.reads, tokens: s.tokens}
	s.tracker.reads, s.tracker.writes, s.tracker.gate = &s.reads, &s.writes, &s.gate
	s.tracker.log, s.tracker.latest = cfg.Log, map[string]report{}
	s.events.watcher.node, s.events.status.read = cfg.Node, s.operator.status
	s.signIns = signIns{log: cfg.Log, gate: &s.gate}
	s.operator = operator{node: cfg.Node, gate: &s.gate, identity: cfg.Identity, log: cfg.Log, metrics: sync.OnceValue(s.operator.newMetrics)}
	if cfg.Lab != nil {
		s.mount(s.labRoutes())
	}
	s.mount(s.documented())
	s.mount(pageRoutes())
	return s
}

// documented returns the routes that the OpenAPI document describes.
func (s *Server) documented() []route {
	return slices.Concat(s.routes(), s.reads.listRoutes(), s.reads.holdRoutes(), s.signIns.routes(), s.reads.revocationRoutes(),
		s.fileRoutes(), s.operator.voterRoutes(), s.operator.upgradeRoutes(), s.reads.unfilledRoutes(), s.reads.recordRoutes(), s.reads.agencyRoutes(), s.tracker.routes())
}

func (s *Server) mount(routes []route) {
	for _, rt := range routes {
		s.mux.Handle(rt.method+" "+rt.path, s.handler(rt))
	}
}

// ServeHTTP routes a request. The router's own refusals would be plain text without a
// session, so requests that match nothing get a route of their own.
func (s *Server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if r = rejoined(overridden(r)); !s.routed(r) {
		s.handler(route{sessionless: true, serve: s.noRoute}).ServeHTTP(w, r)
		return
	}
	s.mux.ServeHTTP(w, r)
}

// resourcePath matches the routes of one resource, even if its name has slashes.
var resourcePath = regexp.MustCompile(`^(/v1/resources/)(.+?)(/bookings|/service-windows)?$`)

// rejoined escapes the slashes in a resource's name again. nginx decodes them when it serves the API under a path.
func rejoined(r *http.Request) *http.Request {
	parts := resourcePath.FindStringSubmatch(r.URL.EscapedPath())
	if parts == nil || !strings.Contains(parts[2], "/") {
		return r
	}
	r = r.Clone(r.Context())
	r.URL.RawPath = parts[1] + strings.ReplaceAll(parts[2], "/", "%2F") + parts[3]
	return r
}

// routed reports whether r would reach a route, and not a refusal or a redirect.
func (s *Server) routed(r *http.Request) bool {
	h, _ := s.mux.Handler(r)
	_, ours := h.(routeHandler)
	return ours
}

// Serve answers on l until ctx ends. It then ends waits and event streams, and gives
// the other requests a moment to finish.
func (s *Server) Serve(ctx context.Context, l net.Listener) error {
	// A write that is under way when the replica stops gets time to reach the disk and be answered.
	requests, endRequests := context.WithCancel(context.WithoutCancel(ctx))
	defer endRequests()
	server := &http.Server{
		Handler:           s.Origins.allow(s),
		TLSConfig:         s.TLS,
		MaxHeaderBytes:    headerBytesMax,
		ReadHeaderTimeout: headerTimeout,
		ReadTimeout:       requestTimeout,
		IdleTimeout:       idleTimeout,
		BaseContext:       func(net.Listener) context.Context { return requests },
		ErrorLog:          slog.NewLogLogger(s.Log.Handler(), slog.LevelWarn),
	}
	defer server.Close()
	failed := make(chan error, 1)
	l = newLobby(netutil.LimitListener(disk.SpareDescriptors(l), connectionsMax))
	attend(server)
	go s.reads.keepIndexed(requests, s.Identity.Role)
	go s.tracker.keepRecording(requests)
	go func() {
		if s.TLS == nil {
			failed <- server.Serve(l)
		} else {
			failed <- server.ServeTLS(l, "", "")
		}
	}()
	select {
	case err := <-failed:
		return err
	case <-ctx.Done():
	}
	time.AfterFunc(shutdownGrace/2, endRequests)
	grace, cancel := context.WithTimeout(context.Background(), shutdownGrace)
	defer cancel()
	if err := server.Shutdown(grace); !errors.Is(err, context.DeadlineExceeded) {
		return err
	}
	return nil
}

// A call is one request on its way through a route.
type call struct {
	w       http.ResponseWriter
	r       *http.Request
	budget  *node.Budget
	query   query
	bearer  string
	caller  trust.Caller
	session session.Session
	readAt  bayou.Stream // for the marks of the view that it has last read
	stale   bool         // the answer does not honour the session
	// unread is a session token that could not be decoded, at a route that ignores them, or a
	// stranger's long one. It is handed back as it came.
	unread string
	// garbled is set if a write goes on without some of its session.
	garbled bool

	admitted bool // its token was good when it came
	stored   bool // its writes are on disk
}

// A rawAnswer is one that is not a JSON value. It writes itself, headers and all.
type rawAnswer http.HandlerFunc

type routeHandler struct{ http.HandlerFunc }

func (s *Server) handler(rt route) routeHandler {
	return routeHandler{func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set(client.ReleaseHeader, release.Name)
		ctx, budget := s.Node.WithBudget(r.Context())
		defer budget.End()
		r = r.WithContext(ctx) // a copy, since net/http looks at the type of its own body
		c, fingerprint := &call{w: w, r: r, budget: budget}, takeFingerprint(r)
		defer s.containPanic(c, fingerprint)
		var answer any
		err := s.admit(c, rt)
		if err == nil {
			err = s.refuseIfShunned(c, fingerprint)
		}
		if err == nil {
			answer, err = rt.serve(c)
		}
		// What it waited for may have been its own revocation. A write is judged before it is stored, and then gets its result.
		if c.admitted && !c.stored {
			err = cmp.Or(s.gate.recheck(c), err)
		}
		if s.Node.Panicked() {
			err = node.ErrStopped
		}
		s.respond(c, answer, err)
	}}
}

// admit reads what all routes have in common. Even a refusal hands the session back.
func (s *Server) admit(c *call, rt route) error {
	token := strings.Join(c.r.Header.Values(client.SessionHeader), ",")
	var refusal, garbled error
	if rt.rights != anybody {
		if refusal = s.gate.authorize(c, rt); refusal == nil {
			c.admitted = true
			admitSender(c.r)
		}
	}
	if stranger := rt.rights == anybody || refusal != nil; stranger && len(token) > strangerHeaderMax {
		c.unread = token
	} else if c.session, garbled = s.tokens.Decode(token); garbled != nil && rt.sessionless {
		c.unread, garbled = token, nil
	}
	if refusal != nil {
		return refusal
	}
	if garbled != nil && !rt.writes { // no token stops a booking: it goes on with what could be read
		return invalid(client.SessionHeader, garbled.Error(), "send the header back exactly as it came, or leave it out to start a new session")
	}
	if c.garbled = garbled != nil; !rt.sessionless {
		c.session.Owe() // before the request can drop writes that have committed
	}
	query, err := c.rawQuery()
	if err != nil {
		return err
	}
	return c.query.parse(query, rt)
}

// Problems quote the client, whose bytes need not be UTF-8.
var encodeOptions = jsontext.AllowInvalidUTF8(true)

func (s *Server) respond(c *call, answer any, err error) {
	header := c.w.Header()
	header.Set(client.SessionHeader, cmp.Or(c.unread, s.tokens.Encode(c.session)))
	if c.stale {
		header.Set(client.StaleHeader, "true")
	}
	header.Set("Cache-Control", "no-store")
	allowWrite(c.w)
	options, refusal := s.dispute(c, answer)
	err = cmp.Or(err, refusal)
	if own, ok := answer.(rawAnswer); ok && err == nil {
		c.budget.End()
		own(c.w, c.r)
		return
	}

	// The answer is encoded before its status is sent, so that a failure to encode it is an error like any other.
	var body []byte
	if err == nil {
		body, err = json.Marshal(answer, options)
	}
	c.budget.End() // so that a client which is slow to take its answer holds no place
	header.Set("Content-Type", "application/json")
	if err != nil {
		p := s.problemOf(c.r, err)
		body, _ = json.Marshal(p, options) // text and integers can always be encoded
		header.Set("Content-Type", problemJSON)
		switch p.Status {
		case http.StatusUnauthorized:
			header.Set("WWW-Authenticate", "Bearer")
		case http.StatusServiceUnavailable:
			header.Set("Retry-After", "1")
		}
		c.w.WriteHeader(p.Status)
	}
	deliver := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if _, err := (&pacedWriter{w: w}).Write(body); err != nil {
			s.Log.Debug("answer not delivered", "path", r.URL.Path, "error", err)
		}
	})
	if err == nil && len(body) >= compressedBytesMin {
		deliver = compressing(deliver)
	}
	deliver(c.w, c.r)
}

// allowWrite gives the client answerTimeout from now to take what is written to it.
func allowWrite(w http.ResponseWriter) {
	// This fails only on a writer without deadlines, or on a connection that is gone.
	_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(answerTimeout))
}

func (s *Server) noRoute(c *call) (any, error) {
	const remedy = "see /openapi.json for the routes"
	var literal, wildcard []string
	for _, method := range []string{http.MethodGet, http.MethodPost, http.MethodPut, http.MethodDelete} {
		other := c.r.WithContext(c.r.Context())
		other.Method = method
		if !s.routed(other) {
			continue
		}
		// As in OpenAPI, a literal path such as /v1/writes/batch hides one with a wildcard.
		if _, pattern := s.mux.Handler(other); strings.HasSuffix(pattern, "}") {
			wildcard = append(wildcard, method)
		} else {
			literal = append(literal, method)
		}
	}
	if allowed := cmp.Or(strings.Join(literal, ", "), strings.Join(wildcard, ", ")); allowed != "" {
		c.w.Header().Set("Allow", allowed)
		return nil, problem(http.StatusMethodNotAllowed, "method", "this path does not take "+clip(c.r.Method), remedy)
	}
	return nil, problem(http.StatusNotFound, "path", "no such route", remedy)
}
