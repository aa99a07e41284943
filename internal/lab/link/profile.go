package link

import (
	"fmt"
	"time"
)

const (
	kbit = 1_000
	mbit = 1_000_000
)

// A Profile describes the link between a site and the rest of the world.
type Profile struct {
	RoundTrip        time.Duration
	DownBits, UpBits int64   // per second, shared by the whole site; 0 is unlimited
	LossPercent      float64 // of the packets each way, at random; emulated TCP loses none
	NoUDP            bool    // a firewall drops it
}

// Named returns one of the standard profiles: lan, wan, leo, geo or thin.
func Named(name string) (Profile, error) {
	switch name {
	case "lan":
		return Profile{RoundTrip: time.Millisecond}, nil
	case "wan":
		return Profile{RoundTrip: 30 * time.Millisecond, DownBits: 100 * mbit, UpBits: 100 * mbit}, nil
	case "leo":
		return Profile{RoundTrip: 50 * time.Millisecond, DownBits: 50 * mbit, UpBits: 10 * mbit}, nil
	case "geo":
		return Profile{RoundTrip: 600 * time.Millisecond, DownBits: 10 * mbit, UpBits: 2 * mbit}, nil
	case "thin":
		return Profile{RoundTrip: time.Second, DownBits: 400 * kbit, UpBits: 400 * kbit}, nil
	}
	return Profile{}, fmt.Errorf("unknown link %q: use lan, wan, leo, geo or thin", name)
}

// OfOffices names the offices' link in a lab whose camps have the given one.
func OfOffices(camps string) string {
	if camps == "lan" {
		return "lan"
	}
	return "wan"
}
