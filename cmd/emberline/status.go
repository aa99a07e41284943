package main

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"strings"
	"time"

	"emberline/client"
	"emberline/internal/phrase"
	"emberline/internal/trust"
)

type statusCmd struct {
	jsonFlag
	clientFlags
}

func (c *statusCmd) Run(ctx context.Context, h home) error {
	return c.at(h, func(d *desk) error {
		s, err := d.Status(ctx)
		if err != nil {
			return err
		}
		return c.print(d, s, statusRows(s)...)
	})
}

func statusRows(s client.Status) [][]string {
	primary := cmp.Or(s.Primary, "unknown")
	if s.OutOfTouchS > 0 {
		primary += ", out of reach for " + (time.Duration(s.OutOfTouchS) * time.Second).String()
	}
	var peers []string
	for _, l := range s.Links {
		peers = append(peers, fmt.Sprintf("%s (commit %d)", l.Peer, l.Commit))
	}
	var voters []string
	for _, v := range s.Voters {
		if v.Standing != client.StandingPrimary && v.Standing != client.StandingVoter {
			v.Name += " (" + v.Standing + ")"
		} else if v.Absent {
			v.Name += " (absent)"
		}
		voters = append(voters, v.Name)
	}
	self := fmt.Sprintf("%s, a %s at %s", s.Replica, s.Role, s.Site)
	if (trust.Subject{Name: s.Replica, Role: s.Role, Site: s.Site}).IsLone() {
		self = s.Replica + ", a lone replica"
	}
	if s.Lone != nil && s.Lone.Linked > 0 {
		peers = append(peers, fmt.Sprintf("%d lone replicas", s.Lone.Linked))
	}
	rows := [][]string{
		{phrase.Health(s)},
		{"Replica", self},
		{"Release", fmt.Sprintf("%s, with link versions %d to %d and folder format %d", s.Version, s.LinkMin, s.LinkMax, s.FolderFormat)},
		{"Rules level", fmt.Sprintf("%d in force, and this release supports %d", s.Level, s.LevelMax)},
		{"Primary", primary},
		{"Voters", cmp.Or(strings.Join(voters, ", "), "unknown")},
		{"Final", fmt.Sprintf("%d writes, digest %.16s", s.Commit, s.Digest)},
		{"Tentative", fmt.Sprintf("%d writes", s.Tentative)},
		{"Linked to", cmp.Or(strings.Join(peers, ", "), "nobody")},
	}
	if dark := darkSites(s.Sites); dark != "" {
		rows = append(rows, []string{"Dark", dark})
	}
	if l := s.Lone; l != nil {
		said := fmt.Sprintf("%d of %d replicas are in touch", l.Count-l.Silent, l.Count)
		if l.Silent > 0 {
			said += "; no word of " + silentLone(*l)
		}
		rows = append(rows, []string{"Lone", said})
	}
	if s.Outlives != "" {
		rows = append(rows, []string{"Outlives", s.Outlives})
	}
	for _, v := range s.Voters {
		if v.SlowDiskS > 0 {
			rows = append(rows, []string{"Slow disk", fmt.Sprintf("%s waits %.1f s for its disk; have that disk looked at", v.Name, v.SlowDiskS)})
		}
	}
	if p := s.Progress; p.LeftS > 0 {
		left := time.Duration(math.Ceil(p.LeftS)) * time.Second
		rows = append(rows, []string{"Settling", fmt.Sprintf("%d writes to send and %d to fetch, in about %s", p.ToSend, p.ToFetch, left)})
	}
	if s.OldFolder != "" && s.Stalled != "" { // the first line has room for only one of them
		rows = append(rows, []string{"Stalled", s.Stalled})
	}
	if s.AwaitsBackup {
		rows = append(rows, []string{"Archive", "waits for `emberline backup` of this voter; until then its camps keep the old season"})
	} else if s.Role != trust.Voter && s.Floor < s.ArchivedAt {
		rows = append(rows, []string{"Archive", "the old season stays here until its base has come, which a voter hands out once it has been backed up"})
	}
	for _, why := range s.Mismatches {
		rows = append(rows, []string{"Mismatch", why})
	}
	for _, h := range s.Holds {
		rows = append(rows, []string{"Hold", fmt.Sprintf("%s is in force for %s, and waits for %s; if one is gone for good, end the hold or put it again", h.ID, h.Site, strings.Join(h.WaitsFor, ", "))})
	}
	for _, ids := range s.Twins {
		rows = append(rows, []string{"Twins", fmt.Sprintf("%+q may be one unit, which can then be booked twice; take all but one out of service", ids)})
	}
	if s.Alarm != "" {
		rows = append(rows, []string{"ALARM", s.Alarm})
	}
	return rows
}

func silentLone(l client.Lone) string {
	names := strings.Join(l.FirstSilent, ", ")
	if more := l.Silent - len(l.FirstSilent); more > 0 {
		names += fmt.Sprintf(" and %d more lone replicas (see `emberline replicas --all`)", more)
	}
	return names
}

// darkSites names the camps and offices of which no voter has word.
func darkSites(sites []client.Site) string {
	const namedMax = 100
	var dark []string
	for _, s := range sites {
		if !s.Heard {
			dark = append(dark, s.Site+" (no word yet)")
		} else if s.SilentS > quietS {
			dark = append(dark, fmt.Sprintf("%s (for %s)", s.Site, wholeSeconds(s.SilentS)))
		}
	}
	if len(dark) > namedMax {
		dark = append(dark[:namedMax], fmt.Sprintf("and %d more", len(dark)-namedMax))
	}
	return strings.Join(dark, ", ")
}
