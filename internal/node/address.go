package node

import (
	"cmp"
	"sync"
	"time"
)

// An address decides where a replica tells its peers to dial it. It outlasts the shells.
//
// A service may start before its network. A replica that finds no address keeps the one that it last
// advertised, since a missing address is no move, and takes the machine's as soon as there is one. One that
// finds another address may have found only a bridge's, so it goes back to the last if that turns up.
// Otherwise the address does not change while the process runs.
type address struct {
	locate func() (addr string, found bool) // see Config.Locate

	mu      sync.Mutex
	last    string // advertised before this process started, if any was
	now     string // empty until the first shell starts
	missing bool   // the machine has had no address so far
}

const lookForAddressEvery = time.Second

// choose returns the address for a new shell, given the one that the replica's files name.
func (a *address) choose(last string) string {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.now == "" {
		addr, found := a.locate()
		if !found {
			addr = cmp.Or(last, addr)
		}
		a.last, a.now, a.missing = last, addr, !found
	}
	return a.now
}

// state reports whether the machine has yet to get an address, and whether the replica's may still change.
func (a *address) state() (missing, unsettled bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.missing, a.missing || a.last != "" && a.now != a.last
}

// look asks the machine again, and returns the address to advertise from here on.
func (a *address) look() string {
	addr, found := a.locate()
	a.mu.Lock()
	defer a.mu.Unlock()
	if found && (a.missing || addr == a.last) {
		a.now, a.missing = addr, false
	}
	return a.now
}

// isAt reports whether the replica is still to advertise addr. It asks the machine only while that has had no address.
func (a *address) isAt(addr string) bool {
	if missing, _ := a.state(); missing {
		return a.look() == addr
	}
	return a.choose("") == addr
}

// addressIsStale reports whether the replica has started on a guess that no longer holds.
func (sh *shell) addressIsStale() bool {
	same := sh.cfg.address.isAt(sh.self.Addr)
	missing, _ := sh.cfg.address.state()
	return !same || sh.awaitsAddress && !missing
}

// watchAddress then starts it again.
func (sh *shell) watchAddress() {
	for unsettled := true; unsettled; {
		select {
		case <-time.After(lookForAddressEvery):
		case <-sh.ctx.Done():
			return
		}
		if _, unsettled = sh.cfg.address.state(); unsettled {
			sh.cfg.address.look()
		}
		if sh.addressIsStale() {
			sh.cfg.Log.Info("the network has come up", "was", sh.self.Addr)
			sh.fail(errNewSeason)
			return
		}
	}
}
