package torture

import (
	"bufio"
	"context"
	"encoding/json"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"emberline/internal/lab/cluster"
	"emberline/internal/lab/history"
)

const (
	// A listener reads this many of its caller's uncommitted writes, this often, to see what its stream should tell.
	probesMax  = 16
	probeEvery = time.Second
	// drainWait is how long a stream gets to deliver its last commit once the cluster has settled.
	drainWait = 30 * time.Second
)

// A listener follows the events of one caller's writes, and resumes at one replica after another.
type listener struct {
	aside  caller // makes its requests, outside the caller's session
	prefix string
	rng    *rand.Rand
	moves  chan cluster.Replica
	hangUp func()
	final  uint64 // the last commit with its prefix, once the final log has been read

	mu        sync.Mutex
	opened    bool
	lastEvent string
	heard     uint64   // the commit of the latest committed event that came in its place
	early     string   // the write of the latest that came ahead of the log
	session   string   // the caller's latest token
	seen      uint64   // the highest commit of a result that session covers
	wroteAt   string   // the replica of the caller's latest write
	waiting   []string // the caller's newest writes whose commit has not been heard
}

// listen gives a caller a listener. It roams among some replicas, or else begins at home and goes where it is told.
func (l *load) listen(ctx context.Context, c *caller, among []cluster.Replica, home *cluster.Replica) {
	n := &listener{
		aside:  caller{line: c.line, number: c.number},
		prefix: c.name + ":",
		rng:    rand.New(rand.NewPCG(uint64(c.number), 1)),
		moves:  make(chan cluster.Replica),
	}
	if c.number%2 == 0 {
		n.lastEvent = "0"
	}
	ctx, cancel := context.WithCancel(ctx)
	var running sync.WaitGroup
	n.hangUp = func() { cancel(); running.Wait() }
	running.Go(func() { n.run(ctx, among, home) })
	c.listener = n
	l.mu.Lock()
	defer l.mu.Unlock()
	l.listeners = append(l.listeners, n)
}

// expect takes a page of the final log.
func (l *load) expect(entries []history.Entry) {
	for _, n := range l.listeners {
		for _, e := range entries {
			if strings.HasPrefix(e.Result.ID, n.prefix) {
				n.final = e.Commit
			}
		}
	}
}

// drain waits until every listener has heard its last commit, or should have.
func (l *load) drain(ctx context.Context) {
	patience, cancel := context.WithTimeout(ctx, drainWait)
	defer cancel()
	for _, n := range l.listeners {
		for _, heard, _ := n.extend(""); heard < n.final && sleep(patience.Done(), pollEvery); _, heard, _ = n.extend("") {
		}
		n.hangUp()
		n.tell(history.Told{Event: history.Drained})
	}
}

func (l *load) hangUp() {
	for _, n := range l.listeners {
		n.hangUp()
	}
}

// extend adds the id of the latest event to a session token, and returns what that stands for.
func (n *listener) extend(session string) (extended string, heard uint64, early string) {
	if n == nil {
		return session, 0, ""
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.heard == 0 && n.early == "" {
		return session, 0, ""
	}
	return strings.TrimPrefix(session+","+n.lastEvent, ","), n.heard, n.early
}

// follow takes an answer that the caller has had, and the token that came with it.
func (n *listener) follow(op *history.Op, session string) {
	if n == nil {
		return
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.session = session
	for _, r := range op.Results {
		n.seen = max(n.seen, r.Commit)
		if op.Kind == history.Submit && r.Commit == 0 && strings.HasPrefix(r.ID, n.prefix) && !slices.Contains(n.waiting, r.ID) {
			n.waiting, n.wroteAt = append(n.waiting, r.ID), op.Replica
		}
	}
	n.waiting = n.waiting[max(0, len(n.waiting)-probesMax):]
}

// moveTo makes a listener that has a home resume at another replica.
func (n *listener) moveTo(ctx context.Context, r cluster.Replica) {
	select {
	case n.moves <- r:
	case <-ctx.Done():
	}
}

// awaitOpen waits a while for the first stream to open.
func (n *listener) awaitOpen(stop <-chan struct{}) {
	for range answerWait / pollEvery {
		n.mu.Lock()
		opened := n.opened
		n.mu.Unlock()
		if opened || !sleep(stop, pollEvery) {
			return
		}
	}
}

func (n *listener) run(ctx context.Context, replicas []cluster.Replica, home *cluster.Replica) {
	for sleep(ctx.Done(), pollEvery) {
		var at cluster.Replica
		stay := time.Hour
		if home == nil {
			at, stay = n.choose(replicas)
		} else {
			at = *home
		}
		if next := n.visit(ctx, at, stay); next != nil {
			home = next
		}
	}
}

// choose draws the next replica, often the one where the caller writes. Half of the stays are long enough
// for a silence to count.
func (n *listener) choose(replicas []cluster.Replica) (at cluster.Replica, stay time.Duration) {
	n.mu.Lock()
	defer n.mu.Unlock()
	i := slices.IndexFunc(replicas, func(r cluster.Replica) bool { return r.Name == n.wroteAt })
	if i < 0 || n.rng.IntN(2) == 0 {
		i = n.rng.IntN(len(replicas))
	}
	if n.rng.IntN(2) == 0 {
		return replicas[i], between(n.rng, 0, 2*time.Second)
	}
	return replicas[i], between(n.rng, history.SilenceLimit+2*probeEvery, 3*history.SilenceLimit)
}

// visit keeps one connection until it breaks, the stay is over, or the listener is told where to go next.
func (n *listener) visit(ctx context.Context, at cluster.Replica, stay time.Duration) (next *cluster.Replica) {
	connection, hangUp := context.WithCancel(context.WithoutCancel(ctx))
	defer hangUp()
	response := n.open(connection, hangUp, at)
	over := make(chan struct{})
	go func() {
		defer close(over)
		if response != nil {
			n.hear(response)
		}
	}()
	defer func() { hangUp(); <-over }()
	for leave := time.After(stay); ; {
		select {
		case r := <-n.moves:
			return &r
		case <-time.After(probeEvery):
			n.probe(connection, at)
			continue
		case <-leave:
		case <-over:
		case <-ctx.Done():
		}
		return nil
	}
}

// open asks for a stream, on the record. It sends the caller's token only half of the time, so that it
// also gets in where the caller's writes are missing.
func (n *listener) open(ctx context.Context, giveUp func(), at cluster.Replica) *http.Response {
	l := n.aside.line
	op := &history.Op{Client: n.aside.number, Replica: at.Name, Call: l.record.Now(), Kind: history.Listen, Key: n.prefix, Aside: true}
	defer l.record.Add(history.Event{Op: op})
	var session string
	n.mu.Lock()
	if op.LastEvent = n.lastEvent; n.rng.IntN(2) == 0 {
		session, op.Seen = n.session, n.seen
	}
	n.mu.Unlock()
	query := url.Values{"timeout": {readWait}}
	method, path, _ := route(op, query)
	request, err := l.request(ctx, method, at.URL+path+"?"+query.Encode(), session, nil)
	if err != nil {
		op.Problem = err.Error()
		return nil
	}
	if op.LastEvent != "" {
		request.Header.Set("Last-Event-ID", op.LastEvent)
	}
	defer time.AfterFunc(answerWait, giveUp).Stop()
	response, err := l.http.Transport.RoundTrip(request) // the client's own timeout would end the stream
	if err == nil && response.StatusCode == http.StatusOK {
		take(op, answer{code: response.StatusCode, header: response.Header})
		return response
	}
	var refusal answer
	if err == nil {
		refusal, err = readAnswer(response)
	}
	if err != nil {
		op.Problem = err.Error()
	} else {
		take(op, refusal)
	}
	return nil
}

// hear records events until the connection ends. An event counts only once its blank line has come.
func (n *listener) hear(response *http.Response) {
	defer response.Body.Close()
	defer n.tell(history.Told{Event: history.Closed})
	fields := map[string]string{}
	for lines := bufio.NewReader(response.Body); ; {
		line, err := lines.ReadString('\n')
		if err != nil {
			return
		}
		if name, value, _ := strings.Cut(strings.TrimSuffix(line, "\n"), ": "); name != "" {
			fields[name] = value
		} else {
			n.take(fields["id"], fields["event"], fields["data"])
			clear(fields)
		}
	}
}

func (n *listener) take(id, event, data string) {
	var r history.Result
	var early bool
	if data != "" {
		if err := json.Unmarshal([]byte(data), &r); err != nil {
			event = err.Error() // no kind of event, so the checker objects
		}
		number, _, _ := strings.Cut(id, ",")
		covered, _ := strconv.ParseUint(number, 10, 64)
		early = r.Commit > covered
		n.tell(history.Told{Event: event, Result: r, Early: early})
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if id != "" {
		n.lastEvent, n.opened = id, true
	}
	if event == history.Committed {
		if early {
			n.early = r.ID
		} else {
			n.heard = r.Commit
		}
		n.waiting = slices.DeleteFunc(n.waiting, func(id string) bool { return id == r.ID })
	}
}

func (n *listener) tell(told history.Told) {
	told.Client = n.aside.number
	n.aside.record.Add(history.Event{Told: &told})
}

func (n *listener) probe(ctx context.Context, at cluster.Replica) {
	n.mu.Lock()
	waiting := slices.Clone(n.waiting)
	n.mu.Unlock()
	for _, id := range waiting {
		op := &history.Op{Kind: history.ReadResult, Key: id, Aside: true}
		if n.aside.do(ctx, at, op, url.Values{"timeout": {readWait}}); op.Code != http.StatusOK && op.Code != http.StatusNotFound {
			return
		}
	}
}
