package main

import "testing"

func TestGearsFollowTheWork(t *testing.T) {
	for laptop, atRest := range map[bool]gear{true: cruising, false: serving} {
		box, now := gearbox{laptop: laptop, gear: working}, gauges{}
		expect := func(when string, want gear) {
			t.Helper()
			if box.gear != want {
				t.Errorf("laptop %v, %s: in gear %+v, want %+v", laptop, when, box.gear, want)
			}
		}
		rest := func(checks int) {
			for range checks {
				now.allocated += calmBytesPerCheck
				box.shiftUp(now)
				box.check(now)
			}
		}
		flood := func() {
			now.allocated += 2 * calmBytesPerCheck
			box.shiftUp(now)
		}

		rest(calmChecks)
		expect("calm", atRest)
		flood()
		expect("in a flood", working)
		box.check(now)
		rest(calmChecks - 1)
		expect("in a lull", working)
		rest(1)
		expect("calm again", atRest)
		now.commit += 2 * calmCommitsPerCheck
		box.check(now)
		expect("catching up slowly", working)
	}
}

func TestALargeHeapGetsLessRoom(t *testing.T) {
	for live, want := range map[uint64]int{40 << 20: working.gcPercent, 200 << 20: working.gcPercent, 500 << 20: 25, 8 << 30: cruising.gcPercent} {
		if got := working.fitted(live).gcPercent; got != want {
			t.Errorf("%d MB get %d%%, not %d%%", live>>20, got, want)
		}
	}
}

func TestASmallHeapGetsMoreRoomAndAVotersNeverLess(t *testing.T) {
	for _, c := range []struct {
		gear gear
		live uint64
		want int
	}{{cruising, 0, 300}, {cruising, 21 << 20, 50}, {cruising, 90 << 20, 15}, {voting, 60 << 20, 400}, {voting, 8 << 30, 100}} {
		if got := c.gear.fitted(c.live).gcPercent; got != c.want {
			t.Errorf("%+v: %d MB get %d%%, not %d%%", c.gear, c.live>>20, got, c.want)
		}
	}
}

func TestAVoterGathersMuchGarbageOnlyWhileItCommits(t *testing.T) {
	const live = 16 << 20
	room := func(commits gauges) int { return votersGear(gauges{commit: 100}, commits).gcPercent * live / 100 >> 20 }
	if got := room(gauges{commit: 103, allocated: 1 << 30, live: live}); got > 32 {
		t.Errorf("requests that commit nothing may leave %d MB of garbage", got)
	}
	if got := room(gauges{commit: 10_000, live: live}); got < 128 {
		t.Errorf("a busy voter collects after %d MB", got)
	}
}

func TestALargeHeapGathersASecondsGarbage(t *testing.T) {
	const live = 200 << 20
	for perSecond, want := range map[uint64]int{0: cruising.gcPercent, 65 << 20: 30, 1 << 30: working.gcPercent} {
		if got := working.paced(live, perSecond/2).fitted(live).gcPercent; got != want {
			t.Errorf("at %d MB a second it gets %d%%, not %d%%", perSecond>>20, got, want)
		}
	}
}

func TestAFloodOfCommitsGetsMoreRoomWhileItLasts(t *testing.T) {
	box, now := gearbox{laptop: true, gear: working}, gauges{commit: 2 * calmCommitsPerCheck, live: 47 << 20}
	if box.check(now); box.fitted().gcPercent != 100 {
		t.Errorf("in a flood the gear is %+v", box.fitted())
	}
	for range calmChecks {
		box.check(now)
	}
	if box.fitted() != cruising.fitted(now.live) {
		t.Errorf("after it the gear is %+v", box.fitted())
	}
}
