package cluster

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"

	"emberline/client"
	"emberline/internal/lab/link"
	"emberline/internal/release"
)

const (
	usualOffices = 3
	replicasMax  = 5000 // two ports each, from a range that other labs share
)

// A Spec describes a lab.
type Spec struct {
	Dir     string
	Binary  string // emberline; empty: the one beside this executable, else on PATH
	Voters  int
	Offices int // that the voters are spread over; 0: three, or one for each if they are fewer
	Camps   int
	Laptops int           // per camp
	Trucks  int           // lone replicas, each with a link like a camp's
	Link    string        // the camps' profile; empty: geo
	KeepLog int           // 0: the replicas' default
	Flags   []string      // added to every replica's serve command
	Level   release.Level // at which the cluster is founded; 0: the highest that both this build and Binary know

	// Packets gives each site a network namespace in place of a proxy; see link.Network.AddHost.
	Packets bool
	// CampCongestion then makes the camps send as another system would: with this congestion
	// control, and none of the socket options that only Linux has.
	CampCongestion string
}

// resolve checks the spec, fills in its defaults and makes its paths absolute.
func (s Spec) resolve() (Spec, error) {
	switch {
	case s.Dir == "":
		return s, errors.New("a lab needs a folder")
	case s.CampCongestion != "" && !s.Packets:
		return s, errors.New("the camps' congestion control can be chosen only with real packets")
	case s.Voters < 1:
		return s, errors.New("a lab needs at least one voter")
	case s.Offices < 0 || s.Offices > s.Voters:
		return s, fmt.Errorf("%d voters can't be spread over %d offices", s.Voters, s.Offices)
	case min(s.Camps, s.Laptops, s.Trucks, s.KeepLog) < 0:
		return s, errors.New("the numbers of camps, laptops, trucks and kept writes can't be negative")
	case max(s.Voters, s.Camps, s.Laptops, s.Trucks, s.Voters+s.Camps*(1+s.Laptops)+s.Trucks) > replicasMax:
		return s, fmt.Errorf("a lab holds at most %d replicas", replicasMax)
	}
	s.Link = cmp.Or(s.Link, "geo")
	_, err := link.Named(s.Link)
	if err != nil {
		return s, err
	}
	if s.Dir, err = filepath.Abs(s.Dir); err != nil {
		return s, err
	}
	s.Binary, err = findBinary(s.Binary)
	return s, err
}

// UsualVoters is the number for a lab that is given none. Of two offices, each needs two to go on alone.
func UsualVoters(offices int) int {
	if offices == 2 {
		return 5
	}
	return usualOffices
}

// officeOf spreads voters evenly over the offices: 1+1+1 or 2+2+1 over three, 2+1 or 3+2 over two.
func (s Spec) officeOf(voter int) string {
	return officeName(voter * cmp.Or(s.Offices, min(s.Voters, usualOffices)) / s.Voters)
}

func (s Spec) profile(kind link.Kind) (link.Profile, error) {
	if kind == link.Office {
		return link.Named(link.OfOffices(s.Link))
	}
	return link.Named(s.Link)
}

// levelOf returns the highest rules level that both this build and a program know. One that doesn't say is taken for this build.
func levelOf(binary string) release.Level {
	build := client.Build{LevelMax: uint8(release.LevelMax)}
	if told, err := exec.Command(binary, "version", "--json").Output(); err == nil {
		_ = json.Unmarshal(told, &build)
	}
	return min(release.Level(build.LevelMax), release.LevelMax)
}

func findBinary(given string) (string, error) {
	if self, err := os.Executable(); err == nil && given == "" {
		if beside, err := exec.LookPath(filepath.Join(filepath.Dir(self), "emberline")); err == nil {
			return beside, nil
		}
	}
	found, err := exec.LookPath(cmp.Or(given, "emberline"))
	if err != nil {
		return "", fmt.Errorf("%w; `go build -o bin/ ./cmd/...` puts emberline beside emberlab", err)
	}
	return filepath.Abs(found)
}
