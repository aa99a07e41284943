package cluster

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

func TestPlanPlacesEveryReplica(t *testing.T) {
	plan := Plan{Offices: [][]string{{"a", "a"}, {"b"}}, Camps: [][]string{{"c", "::1"}}, Laptops: 2, FirstPort: 7400}
	dir := t.TempDir()
	_, err := plan.Write(dir)
	check(t, err)
	m, err := readPlan(dir)
	check(t, err)

	var got []string
	for _, r := range m.Replicas {
		join := r.Flags[slices.Index(r.Flags, "--join")+1]
		got = append(got, fmt.Sprintln(r.Name, r.Site, r.URL, join))
	}
	const want = `voter-1 office-1 http://a:7400 a:7403,b:7405
voter-2 office-1 http://a:7402 a:7401,b:7405
voter-3 office-2 http://b:7404 a:7401,a:7403
camp-1-server camp-1 http://c:7406 a:7401,a:7403
camp-1-laptop-1 camp-1 http://[::1]:7408 c:7407,a:7403
camp-1-laptop-2 camp-1 http://c:7410 c:7407,b:7405
`
	if strings.Join(got, "") != want {
		t.Errorf("got\n%swant\n%s", strings.Join(got, ""), want)
	}

	if _, err := plan.Write(dir); err == nil {
		t.Error("a plan replaced another's identities")
	}
	if all, err := m.choose("c", nil); err != nil || len(all) != 2 {
		t.Errorf("host c runs %v, %v", all, err)
	}
	if _, err := m.choose("c", []string{"camp-1-server", "voter-1"}); err == nil {
		t.Error("host c may run a replica of host a")
	}
	if _, err := m.choose("d", nil); err == nil {
		t.Error("an unknown host was accepted")
	}
}

func TestImpossiblePlansAreRefused(t *testing.T) {
	office := [][]string{{"a"}}
	for why, plan := range map[string]Plan{
		"no voter":          {Camps: office, FirstPort: 7400},
		"a camp is nowhere": {Offices: office, Camps: [][]string{{}}, FirstPort: 7400},
		"a nameless host":   {Offices: [][]string{{"a", ""}}, FirstPort: 7400},
		"too many replicas": {Offices: office, Camps: office, Laptops: replicasMax, FirstPort: 7400},
		"too few ports":     {Offices: office, FirstPort: 65535},
	} {
		if _, err := plan.Write(t.TempDir()); err == nil {
			t.Errorf("accepted with %s", why)
		}
	}
}
