package main

import (
	"context"
	"fmt"
	"os"
	"strings"
	"text/tabwriter"

	"emberline/internal/lab/cluster"
)

type planCmd struct {
	Dir        string   `required:"" placeholder:"DIR" help:"A new folder for the plan. Copy it to every host."`
	Office     []string `required:"" sep:"none" placeholder:"HOST,..." help:"An office, with a voter for each host listed. Repeat it for more offices."`
	Camp       []string `sep:"none" placeholder:"HOST,..." help:"A camp, whose server and laptops go round these hosts. Repeat it for more camps."`
	Laptops    int      `default:"2" help:"Laptops per camp."`
	Trucks     int      `and:"trucks" placeholder:"N" help:"Lone replicas, each a site by itself."`
	TruckHosts []string `and:"trucks" placeholder:"HOST" help:"The hosts that the trucks go round."`
	KeepLog    int      `placeholder:"N" help:"Make every replica keep only about the last N committed writes."`
	Port       int      `default:"7400" help:"The first port. Each replica takes two: for clients, and for peers."`
}

func (p *planCmd) Run() error {
	plan := cluster.Plan{Offices: hostsOf(p.Office), Camps: hostsOf(p.Camp), Laptops: p.Laptops, KeepLog: p.KeepLog, FirstPort: p.Port}
	for i := 0; i < p.Trucks && len(p.TruckHosts) > 0; i++ {
		plan.Trucks = append(plan.Trucks, p.TruckHosts[i%len(p.TruckHosts)])
	}
	replicas, err := plan.Write(p.Dir)
	if err != nil {
		return err
	}
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "REPLICA\tSITE\tROLE\tURL")
	for _, r := range replicas {
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\n", r.Name, r.Site, r.Role, r.URL)
	}
	fmt.Fprintf(table, "\nOn each host, run: emberlab host --plan %s --host NAME --data DIR\n", p.Dir)
	return table.Flush()
}

func hostsOf(sites []string) (hosts [][]string) {
	for _, site := range sites {
		hosts = append(hosts, strings.Split(site, ","))
	}
	return hosts
}

type hostCmd struct {
	Plan     string   `required:"" type:"existingdir" placeholder:"DIR" help:"The folder that plan wrote."`
	Host     string   `required:"" placeholder:"NAME" help:"This machine, as the plan names it."`
	Data     string   `required:"" placeholder:"DIR" help:"Where its replicas keep their data."`
	Logs     string   `placeholder:"DIR" help:"Where they log, if not beside their data."`
	Kill     bool     `help:"Crash them (SIGKILL) instead of starting them."`
	Replicas []string `arg:"" optional:"" name:"replica" help:"Only these replicas."`
}

func (h *hostCmd) Run(ctx context.Context) error {
	host := cluster.Host{Plan: h.Plan, Name: h.Host, Data: h.Data, Logs: h.Logs}
	if h.Kill {
		return host.Kill(ctx, h.Replicas...)
	}
	return host.Start(ctx, h.Replicas...)
}
