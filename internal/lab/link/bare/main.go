// Bare times a return's bytes through package peer and nothing else, with real packets. It needs so little
// processor time that its figures hold on a busy machine. lab/README.md says how to run it.
package main

import (
	"bufio"
	"cmp"
	"context"
	"flag"
	"fmt"
	"io"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	"emberline/internal/lab/link"
	"emberline/internal/trust"
)

var (
	profile    = flag.String("link", "geo", "each camp's link")
	loss       = flag.Float64("loss", 0, "percent of its packets that are lost, each way")
	up         = flag.Int("up", 2_000_000, "bytes that each camp sends")
	down       = flag.Int("down", 9_400_000, "bytes that it is sent")
	upKbit     = flag.Int64("up-kbit", 0, "another rate for its uplink")
	cut        = flag.Duration("cut", 0, "cut the first camp off for so long, 4 s into the return")
	camps      = flag.Int("camps", 1, "how many return at once")
	officeMbit = flag.Int64("office-mbit", 100, "the rate of the voter's link")
	tcpOnly    = flag.Bool("tcp-only", false, "the camps don't try QUIC")
	noUDP      = flag.Bool("no-udp", false, "the voter doesn't answer it")
	congestion = flag.String("camp-congestion", "", "forced on the camps' TCP, such as cubic")
	returns    = flag.Int("returns", 1, "returns in a row; the last is reported, and may use a remembered rate")
	reading    = flag.Duration("reading", 0, "how long each end takes over a message of 8,000 bytes")
	idle       = flag.Duration("idle", 0, "afterwards, count the bytes of heartbeats for so long")

	part   = flag.String("part", "", "set for the processes that this one starts")
	folder = flag.String("folder", "", "likewise")
)

const patience = 5 * time.Minute

func must[T any](v T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return v
}

func main() {
	if flag.Parse(); *part != "" {
		play(must(trust.LoadIdentity(filepath.Join(*folder, *part))))
		return
	}
	*folder = must(os.MkdirTemp("", "bare"))
	defer os.RemoveAll(*folder)
	ctx, stop := context.WithTimeout(context.Background(), patience)
	defer stop()
	network, authority := link.New(), must(trust.NewAuthority())
	defer network.Close()

	sites := []*site{startSite(ctx, network, authority, "voter", trust.Voter)}
	for i := range *camps {
		sites = append(sites, startSite(ctx, network, authority, fmt.Sprint("camp-", i), trust.Camp))
	}
	for _, s := range sites {
		fmt.Fprintln(s.in)
	}
	if *cut > 0 {
		time.AfterFunc(4*time.Second, func() { must(0, network.Cut("camp-0")) })
		time.AfterFunc(4*time.Second+*cut, func() { must(0, network.Heal("camp-0")) })
	}
	voter, camp := sites[0].slowest(*camps), arrival{}
	for _, s := range sites[1:] {
		camp = camp.orLater(s.slowest(1))
	}
	sent, received, _ := network.Traffic("camp-0")
	fmt.Printf("up %v; down %v; %.2f and %.2f MB on the first camp's link", voter, camp, float64(sent)/1e6, float64(received)/1e6)
	if *idle > 0 {
		time.Sleep(heartbeat)
		sent, received, _ = network.Traffic("camp-0")
		time.Sleep(*idle)
		sentNow, receivedNow, _ := network.Traffic("camp-0")
		fmt.Printf("; idle %.0f B/s", float64(sentNow-sent+receivedNow-received)/idle.Seconds())
	}
	for _, s := range sites {
		s.in.Close()
	}
	for _, s := range sites {
		_ = s.cmd.Wait() // it has given its figures
	}
	state := sites[0].cmd.ProcessState
	fmt.Printf("; voter %.2f CPU-s\n", (state.UserTime() + state.SystemTime()).Seconds())
}

// A site is a process in a network of its own. It prints a line when it is ready, begins when it
// reads one, prints each arrival, and ends with its input.
type site struct {
	cmd *exec.Cmd
	in  io.WriteCloser
	out *bufio.Reader
}

func startSite(ctx context.Context, network *link.Network, authority *trust.Authority, name, role string) *site {
	kind, p, forced := link.Camp, must(link.Named(*profile)), *congestion
	if p.LossPercent, p.UpBits = *loss, cmp.Or(*upKbit*1000, p.UpBits); role == trust.Voter {
		kind, p, forced = link.Office, link.Profile{UpBits: *officeMbit * 1e6, DownBits: *officeMbit * 1e6}, ""
	}
	dir := filepath.Join(*folder, name)
	must(0, os.Mkdir(dir, 0o700))
	must(0, must(authority.Enrol(name, role)).Save(dir))
	line := slices.Concat(must(network.AddHost(name, kind, p, forced)).Enter, os.Args, []string{"-part", name, "-folder", *folder})
	cmd := exec.CommandContext(ctx, line[0], line[1:]...)
	cmd.Env, cmd.Stderr = append(os.Environ(), "GOMAXPROCS=2"), os.Stderr
	s := &site{cmd, must(cmd.StdinPipe()), bufio.NewReader(must(cmd.StdoutPipe()))}
	must(0, cmd.Start())
	must(s.out.ReadString('\n'))
	return s
}

func (s *site) slowest(of int) (worst arrival) {
	for range *returns {
		worst = arrival{}
		for range of {
			var a arrival
			must(fmt.Fscanln(s.out, &a.first, &a.last, &a.longest))
			worst = worst.orLater(a)
		}
	}
	return worst
}
