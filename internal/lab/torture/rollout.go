package torture

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"time"

	"emberline/client"
	"emberline/internal/lab/cluster"
	"emberline/internal/lab/history"
)

// A rollout upgrades the fleet amid the other faults. Throughout the run it upgrades replicas and
// rolls them back at random. Half way it raises the rules level. After three quarters it uses an
// effect of that level, which stops every old replica. At the end it upgrades those that are left.
type rollout struct {
	*attack
	next     string // the newer program
	upgraded map[string]bool
	counts   map[string]int

	asked, raised bool // for a higher level; and seen it in force
}

// rollOut returns how many faults there were of each kind, once stop is closed.
func (v *vandal) rollOut(ctx context.Context, stop <-chan struct{}, cfg Config) map[string]int {
	a := &attack{vandal: v, ctx: ctx, stop: stop, rng: rand.New(rand.NewPCG(cfg.Seed, 1))}
	r := &rollout{attack: a, next: cfg.Next, upgraded: map[string]bool{}, counts: map[string]int{}}
	for began := time.Now(); sleep(stop, between(r.rng, gapMin, gapMax)); {
		switch elapsed := time.Since(began); {
		case !r.raised && elapsed > cfg.Duration/2:
			r.raise()
		case r.raised && elapsed > cfg.Duration*3/4 && r.rng.IntN(2) == 0:
			r.useNewEffect()
		default:
			r.change()
		}
	}
	r.upgrade(r.lab.Replicas()) // an old replica is outside P7
	return r.counts
}

// change upgrades a replica, or less often rolls one back. It favours the primary.
func (r *rollout) change() {
	back := r.counts["upgrade"] > 2*r.counts["roll back"]+1
	replicas := slices.DeleteFunc(r.lab.Replicas(), func(c cluster.Replica) bool { return r.upgraded[c.Name] != back })
	if len(replicas) == 0 {
		replicas = r.lab.Replicas()
	}
	target := replicas[r.rng.IntN(len(replicas))]
	if i := slices.IndexFunc(replicas, func(c cluster.Replica) bool { return c.Name == r.lookout.primary() }); i >= 0 && r.rng.IntN(2) == 0 {
		target = replicas[i]
	}
	if !r.swap(target.Name) || !r.asked || target.Role != "voter" {
		return
	}
	r.linger() // it is too late for that, and the voter must stand aside until it is upgraded again
	r.upgrade([]cluster.Replica{target})
}

// swap restarts a replica with the other program, unless another fault has it.
func (r *rollout) swap(name string) bool {
	if !r.claim(name) {
		return false
	}
	defer r.release(name)
	kind, binary := "upgrade", r.next
	if r.upgraded[name] {
		kind, binary = "roll back", ""
	}
	r.note(kind, name)
	r.kill(name)
	r.must(r.lab.SetBinary(name, binary))
	r.upgraded[name] = !r.upgraded[name]
	r.start(r.ctx, name)
	return true
}

// upgrade goes on after the run's end too, when the other faults let their replicas go.
func (r *rollout) upgrade(replicas []cluster.Replica) {
	for _, each := range replicas {
		for !r.upgraded[each.Name] && !r.swap(each.Name) && sleep(r.ctx.Done(), pollEvery) {
		}
	}
}

// raise may well be refused, since it needs every voter in reach. It is then tried again.
func (r *rollout) raise() {
	r.upgrade(all("voter")(r.attack))
	at, id := some(1, "voter")(r.attack)[0], fmt.Sprint("rollout:", r.number)
	operator := &caller{line: r.line, number: -r.number - 1}
	before := operator.do(r.ctx, at, &history.Op{Kind: history.ReadStatus, Aside: true}, url.Values{}).Status
	if before == nil {
		return
	}
	r.number, r.asked = r.number+1, true

	// The checker must know of every write that may be in the log, as it will stand there.
	op := &history.Op{Replica: at.Name, Call: r.line.record.Now(), Kind: history.Upgrade, Aside: true}
	op.Writes = []client.Write{{ID: id, Upgrade: &client.Upgrade{Level: before.LevelMax}}}
	r.raised = r.askGroup(at, http.MethodPost, "/v1/upgrade", url.Values{"yes": {"true"}, "id": {id}}, changeWait)
	if r.line.record.Add(history.Event{Op: op}); r.raised {
		r.note("raise the level", at.Name)
		operator.do(r.ctx, at, &history.Op{Kind: history.ReadLog, Key: logRoute, After: before.Commit, Aside: true}, url.Values{})
	}
}

// useNewEffect makes a write that the test-only next release takes for its new operation. To the
// checker, and to any other release, it is the cancel of a booking that never comes.
func (r *rollout) useNewEffect() {
	at := some(1, "voter")(r.attack)[0]
	r.number++
	op := &history.Op{Kind: history.Submit}
	op.Writes = []client.Write{{ID: fmt.Sprint("rollout:", r.number), Cancel: &client.Cancel{Booking: "probe"}}}
	if (&caller{line: r.line, number: -r.number}).do(r.ctx, at, op, url.Values{}).Succeeded() {
		r.note("use a new effect", at.Name)
	}
}

func (r *rollout) note(kind, name string) {
	r.counts[kind]++
	r.log.Info(kind, "targets", name, "commit", r.lookout.highest())
	r.record(history.Remark, name, kind)
}
