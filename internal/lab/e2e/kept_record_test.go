package e2e

import (
	"bytes"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"emberline/client"
	"emberline/internal/antientropy"
	"emberline/internal/lab/link"
)

var (
	keepCommit  = flag.String("keep", "", "record kept clusters with the program of this commit")
	keepFounder = flag.String("keep-founder", "", "also record one that the program of this commit has founded, and that stays at its level")
)

// TestRecordKeptClusters is a tool: it writes the files that kept_test.go opens.
func TestRecordKeptClusters(t *testing.T) {
	if *keepCommit == "" {
		t.Skip("give -keep COMMIT")
	}
	program := buildCommit(t, *keepCommit)
	record := func(founder string, voters []string, returning bool) {
		t.Run("", func(t *testing.T) {
			t.Parallel()
			r := &recording{keptCluster: &keptCluster{lab: &lab{t: t}}, stories: map[string]*story{}}
			r.Voters = voters
			r.found(founder, program)
			r.whileInTouch()
			r.duringACutThatEnds()
			r.afterTheFarCampIsLost()
			name := fmt.Sprint(*keepCommit, "-level-", r.level)
			if r.cut("camp-1"); returning {
				name = *keepCommit + "-returning"
				r.duringAReturnThatBreaksOff()
			}
			r.inTheDark()
			r.save(name, program)
		})
	}
	record(program, []string{"a", "b", "c"}, false)
	record(program, []string{"a"}, true)
	if *keepFounder != "" {
		record(buildCommit(t, *keepFounder), []string{"a", "b", "c"}, false)
	}
}

// A recording has voters, a camp with a server and a laptop, and a far camp with only a server.
type recording struct {
	*keptCluster
	network *link.Network
	level   uint8
	stories map[string]*story
}

// A story is a crew's session, which has a day to itself.
type story struct {
	*recording
	name  string
	day   time.Time
	crew  *client.Client
	count int
}

// keptSeason is far ahead, so that the slots are still to come whenever the tests run.
var keptSeason = time.Date(2199, time.June, 1, 0, 0, 0, 0, time.UTC)

// story finds or begins one. Those whose names start with "quiet-" must never be listed as changes.
func (r *recording) story(name string) *story {
	if r.stories[name] == nil {
		r.stories[name] = &story{recording: r, name: name, day: keptSeason.AddDate(0, 0, len(r.stories)), crew: r.homes["a"].as(r.Crew)}
	}
	return r.stories[name]
}

func (s *story) id() string      { s.count++; return fmt.Sprint(s.name, ":", s.count) }
func (s *story) booking() string { return s.name + ":1" }

func (s *story) needs(hour int, resource string, fallbacks ...string) []client.Need {
	start := s.day.Add(time.Duration(hour) * time.Hour)
	need := client.Need{Resource: resource, Start: start, End: start.Add(time.Hour)}
	for _, f := range fallbacks {
		need.Else = append(need.Else, client.Fallback{Resource: f})
	}
	return []client.Need{need}
}

func (s *story) book(resource string, fallbacks ...string) client.Write {
	return client.Write{ID: s.id(), Book: &client.Book{Needs: s.needs(8, resource, fallbacks...), Crew: "Engine 41", Incident: "Cedar Ridge", Note: "by the creek"}}
}

func (s *story) amend(id string, hour int) client.Write {
	return client.Write{ID: id, Amend: &client.Amend{Booking: s.booking(), Needs: s.needs(hour, "T-14")}}
}

func (r *recording) send(c *client.Client, home string, w client.Write, opts ...client.Option) client.Result {
	r.t.Helper()
	result, err := c.At("http://"+r.homes[home].api).Submit(r.t.Context(), w, opts...)
	r.must(err)
	if !slices.Contains(r.IDs, w.ID) {
		r.IDs = append(r.IDs, w.ID)
	}
	return result
}

func (s *story) at(home string, w client.Write, opts ...client.Option) client.Result {
	return s.send(s.crew, home, w, opts...)
}

// again sends a write without the story's session, as after a lost answer.
func (s *story) again(home string, w client.Write, opts ...client.Option) {
	s.send(s.homes[home].as(s.Crew), home, w, opts...)
}

// dispatch commits a write of the office.
func (r *recording) dispatch(w client.Write) {
	office := r.homes["a"].user()
	if w.ID == "" {
		w.ID = fmt.Sprint("hq:", len(r.IDs))
	}
	r.send(office, "a", w)
	r.final(office, w.ID)
}

// booked begins a story with a final booking.
func (r *recording) booked(name, resource string) *story {
	s := r.story(name)
	s.at("a", s.book(resource), client.WaitCommitted(patience))
	return s
}

func (s *story) markAt(home string) string {
	for change, err := range s.homes[home].as(s.Crew).Changes(s.t.Context(), client.Filter{}) {
		if s.must(err); change.Booking == s.booking() {
			return change.Mark
		}
	}
	s.t.Fatalf("%s is not listed at %s", s.name, home)
	return ""
}

func (s *story) acknowledges(home string) {
	s.at(home, client.Write{ID: s.id(), Seen: &client.Seen{Marks: []string{s.markAt(home)}}})
}

func (r *recording) cut(site string)  { r.must(r.network.Cut(site)) }
func (r *recording) heal(site string) { r.must(r.network.Heal(site)) }
func (r *recording) agree(camps ...string) {
	expectAgreement(r.pick(slices.Concat(r.Voters, camps)...), nil)
}

func (r *recording) found(founder, program string) {
	a, server, laptop := foundWith(r.t, founder)
	r.homes = map[string]*computer{"a": a, "server": server, "laptop": laptop, "far": a.enrols("far", "--role", "camp", "--site", "camp-2")}
	for _, name := range r.Voters[1:] {
		r.homes[name] = a.enrolsVoter(name)
	}
	a.awaitGroup(strings.Join(r.Voters, " "))
	r.Crew = a.run("token", "e41")
	r.booked("quiet-first", "T-14")
	r.agree("server", "laptop", "far")

	r.network = link.New()
	r.t.Cleanup(r.network.Close)
	for site, homes := range map[string][]string{"offices": r.Voters, "camp-1": {"server", "laptop"}, "camp-2": {"far"}} {
		kind := link.Camp
		if site == "offices" {
			kind = link.Office
		}
		proxy, err := r.network.AddSite(site, kind, link.Profile{})
		r.must(err)
		for _, c := range r.pick(homes...) {
			r.must(r.network.Place(c.peer, site))
			c.shutDown()
			c.binary = program
			c.switchOn("--proxy", proxy)
		}
	}
	r.agree("server", "laptop", "far")
	status, err := a.user().Status(r.t.Context())
	r.must(err)
	r.level = status.Level
}

func (r *recording) whileInTouch() {
	s := r.booked("quiet-amended", "T-14")
	s.at("a", s.amend(s.id(), 10))
	s = r.booked("quiet-cancelled", "T-14")
	s.at("a", cancelOf(s.id(), s.booking()))
	s = r.story("quiet-rejected")
	s.at("a", s.book("T-15"))
	r.booked("gateway.agency.gov", "T-14")
	r.dispatch(r.booked("amended-by-dispatch", "T-14").amend("", 12))
	r.dispatch(cancelOf("", r.booked("cancelled-by-dispatch", "T-14").booking()))
	broken := client.Resource{ID: "T-66", Kind: "tender", Lat: 45, Lon: -121, InService: true, Tags: []string{"4x4"}}
	r.dispatch(client.Write{PutResource: &broken})
	r.booked("unit-broken", "T-66")
	acknowledged := r.booked("quiet-unit-broken", "T-66")
	broken.InService = false
	r.dispatch(client.Write{PutResource: &broken})
	for _, name := range []string{"fence", "fence-by-counter", "overtaken-here", "overtaken-there", "overtaken-after", "dark-cancel", "dark-seen"} {
		r.booked(name, "T-14")
	}
	s = r.story("last-season")
	s.day = keptSeason.AddDate(0, -1, 0)
	s.at("a", s.book("T-14"))
	if r.level >= 2 {
		acknowledged.acknowledges("a")
		r.dispatch(r.story("dark-seen").amend("", 12))
		s = r.booked("quiet-seen", "T-14")
		r.dispatch(s.amend("", 12))
		s.acknowledges("a")
		s = r.booked("diverted", "T-14")
		r.dispatch(client.Write{Book: &client.Book{Needs: s.needs(8, "T-14"), Divert: []string{s.booking()}}})
		for _, name := range []string{"outage", "quiet-outage"} {
			s = r.booked(name, "T-14")
			r.dispatch(client.Write{OutOfService: &client.Downtime{Resource: "T-14", Start: s.day, End: s.day.AddDate(0, 0, 1)}})
		}
		s.acknowledges("a")
		s = r.story("last-season-unseen")
		s.day = keptSeason.AddDate(0, -1, 1)
		s.at("a", s.book("T-14"))
		r.dispatch(s.amend("", 12))
		r.dispatch(client.Write{PutHold: &client.PutHold{ID: "ridge", Site: "camp-1", Resources: []string{"T-31"}, Start: keptSeason, End: keptSeason.AddDate(0, 3, 0), When: client.Always}})
	}
	if r.level >= 5 {
		r.agencyFacts()
	}
	r.dispatch(cancelOf("", "nothing"))
	r.agree("server", "laptop", "far")
}

// agencyFacts leaves an incident, two scoopers with attributes, one of which is at its duty limit, and a change that was told.
func (r *recording) agencyFacts() {
	r.dispatch(client.Write{PutIncident: &client.PutIncident{Name: "Lake", Lat: 47, Lon: -121, Priority: 1}})
	r.dispatch(client.Write{PutLimit: &client.PutLimit{ID: "scooper-day", Kind: "scooper", Hours: 1, InHours: 24}})
	for id, lat := range map[string]float64{"S-1": 44, "S-2": 47} {
		r.dispatch(client.Write{PutResource: &client.Resource{ID: id, Kind: "scooper", Lat: lat, Lon: -121, InService: true, Attributes: map[string]string{"gallons": "1600"}}})
	}
	r.booked("on-duty", "S-1")
	s := r.booked("told", "T-14")
	r.dispatch(s.amend("", 12))
	r.dispatch(client.Write{Told: &client.Told{Marks: []string{s.markAt("a")}}})
}

// duringACutThatEnds leaves changes of which the crew has not heard, and some of which nobody knows what it heard.
func (r *recording) duringACutThatEnds() {
	r.cut("camp-1")
	r.cut("camp-2")
	for name, fallbacks := range map[string][]string{"moved": {"T-22"}, "lost": nil} {
		s := r.story(name)
		s.at("laptop", s.book("T-14", fallbacks...))
		r.dispatch(client.Write{Book: &client.Book{Needs: s.needs(8, "T-14")}})
	}
	s := r.story("unsure")
	s.at("far", cancelOf("unsure-first", "nothing"))
	s.expect(s.at("laptop", s.book("T-14")), "tentative pending")
	r.answerTwice("answered-twice")
	r.heal("camp-2")
	r.agree("far")
	r.heal("camp-1")
	r.agree("server", "laptop", "far")
}

// answerTwice has the two camps give one request different units.
func (r *recording) answerTwice(name string) {
	s := r.story(name)
	w := s.book("T-14", "T-22")
	s.again("far", client.Write{ID: name + "-rival", Book: &client.Book{Needs: s.needs(8, "T-14")}})
	s.again("far", w)
	s.at("laptop", w)
}

// afterTheFarCampIsLost leaves fences at the voters against writes that are still in that camp, and closes a season.
func (r *recording) afterTheFarCampIsLost() {
	r.cut("camp-2")
	s := r.story("fence")
	s.at("far", s.amend("fence-earlier", 10))
	s.at("a", s.amend("fence-later", 12))
	s = r.story("fence-by-counter")
	s.at("far", s.amend(s.id(), 10))
	s.at("a", s.amend(s.id(), 12))
	desk := r.homes["a"].user()
	r.send(desk, "far", client.Write{ID: "put-earlier", PutResource: &client.Resource{ID: "T-15", Kind: "tender", Lat: 43, Lon: -120}})
	r.send(desk, "a", client.Write{ID: "put-later", PutResource: &client.Resource{ID: "T-15", Kind: "tender", Lat: 42, Lon: -120}})
	if r.level >= 2 {
		r.send(desk, "far", client.Write{ID: "move-earlier", Move: &client.Move{Resource: "H-1", Lat: 43, Lon: -120}})
		r.send(desk, "a", client.Write{ID: "move-later", Move: &client.Move{Resource: "H-1", Lat: 42, Lon: -120}})
	}

	s = r.story("retried-in-the-dark")
	w := s.book("T-14")
	s.at("a", w, client.WaitCommitted(patience))
	s.again("far", w)
	if r.level >= 2 {
		r.dispatch(client.Write{Archive: &client.Archive{Before: keptSeason}})
		for _, c := range r.pick(r.Voters...) {
			c.await("archived", func(s client.Status) bool { return !s.ArchivedBefore.IsZero() })
			r.must(c.as(r.homes["a"].token()).Backup(r.t.Context(), io.Discard))
		}
		for _, c := range r.pick("server", "laptop") {
			c.await("on a base", func(s client.Status) bool { return s.Floor > 0 })
		}
	}
	r.booked("quiet-last", "T-14")
	r.agree("server", "laptop")
}

// duringAReturnThatBreaksOff leaves the camp with final results that are ahead of its log.
func (r *recording) duringAReturnThatBreaksOff() {
	moved, kept := r.story("early-moved"), r.story("quiet-early")
	moved.at("laptop", moved.book("T-14", "T-22"))
	kept.at("laptop", kept.book("T-14"))
	kept.at("laptop", kept.amend(kept.id(), 10))
	for batch := range slices.Chunk(bookFlights("airbase", antientropy.ReceiptLag+200), 2000) {
		for _, w := range batch {
			need := &w.Book.Needs[0]
			need.Start = keptSeason.Add(need.Start.Sub(afternoon))
			need.End = need.Start.Add(time.Hour)
		}
		r.homes["a"].commits(batch...)
	}
	r.dispatch(client.Write{Book: &client.Book{Needs: moved.needs(8, "T-14")}})
	r.homes["server"].await("without its old link", func(s client.Status) bool { return len(s.Links) == 1 })
	var file bytes.Buffer // the writes commit first, or the log would be under way before them
	r.must(r.homes["laptop"].as(r.homes["a"].token()).WriteCarried(r.t.Context(), &file))
	_, err := r.homes["a"].user().ReadCarried(r.t.Context(), &file)
	r.must(err)
	r.must(r.network.SetProfile("camp-1", link.Profile{DownBits: 8_000}))
	r.heal("camp-1")
	r.final(moved.crew.At("http://"+r.homes["laptop"].api), moved.booking())
	last := r.final(kept.crew.At("http://"+r.homes["laptop"].api), "quiet-early:2")
	r.cut("camp-1")
	if s, err := r.homes["server"].user().Status(r.t.Context()); err != nil || s.Received >= last.Commit {
		r.t.Fatalf("commit %d has not come ahead of the log: %+v, %v", last.Commit, s, err)
	}
}

// inTheDark leaves waiting writes of every sort in both camps.
func (r *recording) inTheDark() {
	s := r.story("carried")
	s.at("server", s.book("T-14"))
	s = r.story("dark-moved")
	s.at("laptop", s.book("T-14", "T-22"))
	r.dispatch(client.Write{Book: &client.Book{Needs: s.needs(8, "T-14")}})
	r.answerTwice("dark-answered-twice")
	s = r.story("dark-cancel")
	s.at("laptop", cancelOf(s.id(), s.booking()))
	s = r.story("dark-declared")
	w := s.book("T-14")
	s.again("laptop", w)
	s.at("far", w, client.SentBefore())

	// The far camp returns first, so only one of these two sessions has its words commit in order.
	s = r.story("overtaken-here")
	s.at("laptop", s.amend("overtaken-earlier", 10))
	s.at("far", s.amend("overtaken-later", 12))
	s = r.story("overtaken-there")
	s.at("far", s.amend("in-order-first", 10))
	s.at("laptop", s.amend("in-order-second", 12))
	s = r.story("overtaken-after")
	s.at("laptop", s.amend("upgraded-earlier", 10))
	r.Retries = map[string]client.Write{s.name: s.amend("upgraded-later", 12)}

	if r.level >= 2 {
		r.story("dark-seen").acknowledges("laptop")
		s = r.story("urgent")
		s.at("laptop", s.book("T-14"), client.Urgent())
		for _, name := range []string{"covered", "covered-retried", "covered-retried-after"} {
			s = r.story(name + ".by=e41") // no other id is covered
			if w = s.book("T-31", "T-22"); s.at("laptop", w).CoveredBy == "" {
				r.t.Fatalf("%s is not covered", name)
			} else if name == "covered-retried" {
				s.at("far", w)
			}
		}
		r.Retries[s.name] = w
	}
	if r.level >= 5 { // the result takes the limit, the incident and the attributes
		s = r.story("on-duty")
		needs := s.needs(12, "S-1")
		needs[0].Else = []client.Fallback{{Kind: "scooper", WithinKM: 20, Where: "attrs.gallons > 1000"}}
		s.expect(s.at("laptop", client.Write{ID: s.id(), Book: &client.Book{Needs: needs, Incident: "Lake"}}), "tentative booked S-2/1")
	}
	s = r.story("typed")
	day := s.day.Format(time.DateOnly)
	r.homes["laptop"].run("book", "T-14", day+"T08:00+1h", "--id", "typed:1")
	r.homes["laptop"].run("amend", "typed:1", "T-22", day+"T10:00+1h")
	r.IDs = append(r.IDs, "typed:1", "upgraded-later")
}

// save switches the machines off, some cleanly and some as by a crash, with writes that only one of them has.
func (r *recording) save(name, program string) {
	a, server, laptop := r.homes["a"], r.homes["server"], r.homes["laptop"]
	r.Before, r.Serves, r.Sessions = map[string]keptView{}, map[string][]string{}, map[string]string{}
	look := func(home string) {
		r.Before[home] = r.look(home)
		for _, name := range slices.Sorted(maps.Keys(r.stories)) {
			r.Sessions[name] = r.stories[name].crew.Session()
			if _, err := r.session(name, home).Resource(r.t.Context(), "T-14", client.Timeout(0)); err == nil && !slices.Contains(r.Voters, home) {
				r.Serves[home] = append(r.Serves[home], name)
			}
		}
	}
	laptop.await("in step with its server", func(s client.Status) bool { return s.Uncopied == 0 })
	server.run("carry", "write", filepath.Join(server.home, "carried"), "--token", a.token())
	look("server")
	server.shutDown()
	s := r.story("unsent")
	s.at("laptop", s.book("T-14"))
	look("laptop")
	laptop.switchOff()
	look("far")
	r.homes["far"].switchOff()

	if len(r.Voters) > 1 {
		a.makesPrimary("a")
	}
	r.agree()
	for _, voter := range r.Voters {
		look(voter)
		r.homes[voter].run("backup", filepath.Join(r.homes[voter].home, "backup"), "--token", a.token())
	}
	if len(r.Voters) > 1 {
		a.run("carry", "write", filepath.Join(a.home, "carried"), "--after", "0")
		r.homes["b"].shutDown()
		r.homes["c"].switchOff()
		s = r.story("proposed")
		s.at("a", s.book("T-14"))
		look("a")
	}
	a.switchOff()
	packHomes(r.t, name, "Made by the program of commit "+*keepCommit+"; see kept_record_test.go.", r.homes)

	r.homes = unpackHomes(r.t, name)
	for _, c := range r.homes {
		c.binary = program
	}
	r.startVoters()
	r.bringBack()
	r.Settled = r.look("a")
	text, err := json.MarshalIndent(r.keptAnswers, "", "\t")
	r.must(errors.Join(err, os.WriteFile(keptPath(name, ".json"), append(text, '\n'), 0o644)))
}
