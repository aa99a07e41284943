package history

import (
	"fmt"
	"math"
	"net/http"
	"slices"
	"strings"
	"time"
)

// SettleLimit is the time that P7 allows.
const SettleLimit = 60 * time.Second

// BacklogLimit is the backlog up to which P7 is promised, as the time that the link needs for it. On geo
// that is 12 MB up, or 60 MB down. A larger backlog is allowed the link's time for the excess, and no more.
const BacklogLimit = 48 * time.Second

const (
	// never stands for the commit number of something that did not happen.
	never   = math.MaxUint64
	forever = time.Duration(math.MaxInt64)
)

type checker struct {
	report Report

	requests map[string]*request
	sent     []*request // in the order first answered, so that a record always gets the same report
	faults   *faults
	log      []Entry // log[n-1] has commit number n
	timeline *timeline
	calm     time.Duration
	settled  *Event // the latest
	changes  *changes
	services map[string]service
	sites    sites
	holds    holds

	expressCalls []time.Duration // when the writes were sent that may have an express copy

	sessions map[int]*session
	aside    session // of the request in hand, if it is outside its client's
	streams  map[int]*stream
	pasts    map[string]*past
	paces    map[string]pace
	torn     []tornBatch
	origins  map[string]*origin
	digests  map[uint64]Status
	owners   *owners
	// earlyUpTo is, by site, the highest commit that may have reached it ahead of the log.
	earlyUpTo map[string]uint64
}

// Check judges the record of a run that began with an empty cluster.
//
// It reads the record twice: first to learn what was sent and what committed, then to hold every answer
// against that.
func Check(record Record) (*Report, error) {
	c := &checker{
		report:    Report{Broken: map[Promise]int{}, Outcomes: map[string]int{}, Answers: map[string]int{}, Met: map[string]int{}},
		requests:  map[string]*request{},
		faults:    newFaults(),
		timeline:  newTimeline(),
		changes:   newChanges(),
		services:  map[string]service{},
		sites:     sites{},
		holds:     holds{map[string]string{}, map[string][]uint64{}},
		owners:    newOwners(),
		earlyUpTo: map[string]uint64{},
		sessions:  map[int]*session{},
		streams:   map[int]*stream{},
		pasts:     map[string]*past{},
		paces:     map[string]pace{},
		origins:   map[string]*origin{},
		digests:   map[uint64]Status{},
	}
	if err := record(c.learn); err != nil {
		return nil, err
	}
	c.replayLog()
	if err := record(c.judge); err != nil {
		return nil, err
	}
	c.judgeLosses()
	c.report.weighExcuses()
	c.judgeTornBatches()
	c.judgeEnd()
	return &c.report, nil
}

func (c *checker) learn(e *Event) {
	switch {
	case e.Op != nil && (e.Op.Kind == Submit || e.Op.Kind == Upgrade):
		c.learnSubmit(e)
	case e.Op != nil && e.Op.Kind == ResetSession && e.Op.Code == http.StatusOK:
		c.changes.learnReset(e)
	case e.Op != nil && e.Op.Booking != nil && e.Op.Booking.State == Committed:
		if r := c.request(e.Op.Key); len(r.bodies) > 1 {
			r.made = e.Op.Booking
		}
	case e.Op != nil && e.Op.Status != nil:
		c.learnStatus(e)
	case e.Fault != nil && e.Fault.Action == Move:
		c.sites.learnMove(e.At, e.Fault)
	case e.Fault != nil && e.Fault.Action == Exit:
		c.fail(StaysUp, e, nil, "%s stopped by itself: %s", e.Fault.Replica, e.Fault.Detail)
		c.faults.learn(e.At, e.Fault)
	case e.Fault != nil:
		c.faults.learn(e.At, e.Fault)
	}
	for _, entry := range e.Log {
		c.log = append(c.log, entry)
		if want := uint64(len(c.log)); entry.Commit != want || entry.Result.Commit != want || entry.Result.State != Committed {
			c.fail(OneOrder, e, ids(entry.Result.ID), "place %d of the final log holds %s", want, show(entry))
		}
	}
}

func (c *checker) judge(e *Event) {
	switch {
	case e.Op != nil && e.Op.Kind != Upgrade:
		c.judgeOp(e)
	case e.Told != nil:
		c.judgeTold(e)
	case e.Settled != nil:
		c.judgeSettling(e)
	case e.Fault != nil && e.Fault.Action == Calm:
		c.calm = e.At
	case e.Fault != nil:
		c.past(e.Fault.Replica).suffer(e.Fault.Action, c.timeline.reach(e.At))
	}
}

func (c *checker) judgeOp(e *Event) {
	op := e.Op
	c.report.Operations++
	c.report.Answers[fmt.Sprintf("%s %d", op.Kind, op.Code)]++
	if op.Malformed != "" {
		c.fail(Contract, e, ids(op.Key), "%s answered a %s request wrongly: %s", op.Replica, op.Kind, op.Malformed)
		return
	}
	if op.Stale && !op.StaleOK {
		c.fail(OwnWrites, e, ids(op.Key), "%s gave a stale answer to a client that had not asked for one", op.Replica)
		return
	}
	if op.Stale && op.Kind == Submit && slices.ContainsFunc(op.Results, func(r Result) bool { return r.CoveredBy != "" }) {
		c.fail(Covered, e, ids(op.Key), "%s called a write covered, though it was behind a session that may have sent it before", op.Replica)
		return
	}
	if op.Stale {
		c.report.Met["stale answer"]++
	}
	c.aside = session{}
	c.session(op).see(op.Seen)
	if r := c.requests[op.SeenEarly]; r != nil && r.commit != never {
		c.session(op).seeEarly(r.commit, c.rowsOf(r)...)
	}
	c.judgeOwed(e)
	if op.Kind == Submit {
		c.judgeSubmit(e)
		return
	}
	if !c.served(e) {
		return
	}
	switch op.Kind {
	case ReadResult:
		c.judgeResultRead(e)
		c.judgeSilence(e)
	case ReadResource:
		c.judgeResource(e)
	case Listen:
		c.openStream(e)
	case ReadBooking:
		c.judgeBooking(e)
	case ReadCalendar:
		c.judgeCalendar(e)
	case ReadChanges:
		c.judgeChanges(e)
	case ReadLog:
		c.judgeLogPage(e)
	case ReadStatus:
		c.judgeStatus(e, *op.Status)
		c.judgeReadiness(e)
		c.noteLag(e)
	case ResetSession:
		c.session(op).reset(e.At)
	}
}

// served reports whether a read got an answer with content to judge, and judges the refusals.
func (c *checker) served(e *Event) bool {
	op := e.Op
	switch {
	case op.Code == http.StatusOK:
		return true
	case op.Code == http.StatusNotFound && (op.Kind == ReadResult || op.Kind == ReadBooking || op.Kind == ReadCalendar || op.Kind == ReadResource):
		return true
	case op.Code == http.StatusServiceUnavailable && op.Kind != ReadStatus:
	case op.Code == http.StatusGone && op.Kind == ReadLog:
	case op.Code == 0 && c.faults.mayBeSilent(op.Replica, op.Call, e.At):
	default:
		c.fail(Contract, e, ids(op.Key), "%s was running and answered a %s request with %d: %s", op.Replica, op.Kind, op.Code, op.Problem)
	}
	return false
}

func tellsOnlyOfLostWrites(alarm string) bool {
	return strings.HasPrefix(alarm, "this replica lacks tentative writes that were lost with its data folder") && !strings.Contains(alarm, "; also, ")
}

func (c *checker) judgeStatus(e *Event, s Status) {
	if s.Level > s.LevelMax && strings.HasPrefix(s.Alarm, "upgrade needed") {
		c.report.Met["upgrade needed"]++
	} else if c.faults.mayDoubtClock(s.Replica, e.At) && strings.HasPrefix(s.Alarm, "this machine's clock is") {
		c.report.Met["clock alarm"]++
	} else if tellsOnlyOfLostWrites(s.Alarm) && s.Role != "voter" && anyBetween(c.faults.life(s.Replica).diskLosses, 0, e.At) {
		c.report.Met["alarm for a lost folder"]++
	} else if s.Alarm != "" {
		c.fail(OneOrder, e, nil, "%s raised an alarm: %s", s.Replica, s.Alarm)
	}
	if reach := c.timeline.reach(e.At); s.Commit > reach {
		c.fail(OneOrder, e, nil, "%s was at commit %d, but only the first %d of the final log had been sent by then", s.Replica, s.Commit, reach)
	}
	first, ok := c.digests[s.Commit]
	if !ok {
		c.digests[s.Commit] = s
	} else if first.Digest != s.Digest {
		c.fail(OneOrder, e, nil, "at commit %d, %s has digest %s and %s had %s", s.Commit, s.Replica, s.Digest, first.Replica, first.Digest)
	}
}

func (c *checker) judgeSettling(e *Event) {
	c.settled = e
	took := e.At - c.calm
	c.report.QuietSeconds = max(c.report.QuietSeconds, took.Round(time.Millisecond).Seconds())
	c.report.LinkFloorSeconds = max(c.report.LinkFloorSeconds, e.LinkFloor.Round(time.Millisecond).Seconds())
	switch {
	case !Agree(e.Settled):
		c.fail(Settles, e, nil, "%v after the last fault and write the replicas stood at %s", took, show(e.Settled))
	case took > SettleLimit+max(e.LinkFloor-BacklogLimit, 0):
		c.fail(Settles, e, nil, "settling took %v, of which the links needed %v", took, e.LinkFloor)
	default:
		for _, late := range c.log[min(e.Settled[0].Commit, uint64(len(c.log))):] {
			if r := c.request(late.Result.ID); len(r.bodies) > 0 && r.firstCall < e.At {
				c.fail(Settles, e, ids(late.Result.ID), "the replicas settled at commit %d, but %s, sent before, is commit %d", e.Settled[0].Commit, late.Result.ID, late.Commit)
				break
			}
		}
	}
	for _, s := range e.Settled {
		if !s.Silent {
			c.judgeStatus(e, s)
		}
	}
}

// judgeEnd checks that the run ended with the replicas settled on the final log.
func (c *checker) judgeEnd() {
	switch e := c.settled; {
	case e == nil || e.At < c.calm:
		c.fail(Settles, &Event{}, nil, "the record ends before the cluster was seen to settle")
	case Agree(e.Settled) && e.Settled[0].Commit != uint64(len(c.log)):
		c.fail(Settles, e, nil, "the replicas settled at commit %d, but the final log has %d entries", e.Settled[0].Commit, len(c.log))
	}
}

func (c *checker) fail(p Promise, e *Event, writes []string, format string, args ...any) {
	c.report.add(Violation{Promise: p, What: fmt.Sprintf(format, args...), At: e.At, Op: e.Op, Writes: writes})
}

// ids lists those of its arguments that name something.
func ids(all ...string) (named []string) {
	for _, id := range all {
		if id != "" {
			named = append(named, id)
		}
	}
	return named
}
