package bench

import (
	"context"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/shirou/gopsutil/v4/cpu"
	"github.com/shirou/gopsutil/v4/process"
)

const megabyte = 1e6

// A usage holds the seconds of CPU used so far. What can't be read stays zero.
type usage struct {
	at       time.Duration
	machine  float64
	own      float64
	replicas map[*replica]cost
}

func (h *harness) usage(ctx context.Context, replicas []*replica) usage {
	u := usage{at: h.now(), own: cpuSeconds(os.Getpid())}
	if all, err := cpu.Times(false); err == nil && len(all) > 0 {
		u.machine = all[0].User + all[0].Nice + all[0].System + all[0].Irq + all[0].Softirq + all[0].Steal
	}
	u.replicas = h.costs(ctx, replicas)
	return u
}

func cpuSeconds(pid int) float64 {
	times, err := (&process.Process{Pid: int32(pid)}).Times()
	if err != nil {
		return 0
	}
	return times.User + times.System
}

func (u usage) cores(earlier usage, r *replica) float64 {
	return u.spent(earlier, r) / (u.at - earlier.at).Seconds()
}

// spent is zero for a replica on another machine that has been killed meanwhile.
func (u usage) spent(earlier usage, r *replica) float64 {
	return max(0, u.replicas[r].cpuSeconds-earlier.replicas[r].cpuSeconds)
}

// Rig shows whether the test machine, rather than the product, was the limit.
type Rig struct {
	MachineCores     int     `json:"machine_cores"`
	MachineBusyCores float64 `json:"machine_busy_cores"`
	GeneratorCores   float64 `json:"generator_cores"` // with the emulated links
	LateP99MS        float64 `json:"generator_late_p99_ms"`
	LateP999MS       float64 `json:"generator_late_p999_ms"`
	PollMS           int64   `json:"poll_ms"` // at the replicas that are watched least closely
}

func (h *harness) rig(from, to usage, requests timings) Rig {
	span := (to.at - from.at).Seconds()
	late := requests.spread(func(t timing) time.Duration { return t.sent - t.due })
	return Rig{
		MachineCores:     runtime.NumCPU(),
		MachineBusyCores: ratio(to.machine-from.machine, span),
		GeneratorCores:   ratio(to.own-from.own, span),
		LateP99MS:        late.p99,
		LateP999MS:       late.p999,
		PollMS:           pollEvery(len(h.replicas)).Milliseconds(),
	}
}

// local says whether the replica's process and folder are on this machine.
func (r *replica) local() bool {
	_, err := os.Stat(r.Dir)
	return err == nil && r.PID > 0
}

func (r *replica) residentMB() float64 {
	memory, err := (&process.Process{Pid: int32(r.PID)}).MemoryInfo()
	if err != nil {
		return 0
	}
	return float64(memory.RSS) / megabyte
}

// peakMB is the most resident memory that the process has had. Only Linux tells.
func (r *replica) peakMB() float64 {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", r.PID))
	_, line, _ := strings.Cut(string(status), "VmHWM:")
	var kib float64
	_, _ = fmt.Sscan(line, &kib)
	return kib * 1024 / megabyte
}

func (r *replica) diskMB() float64 {
	var total int64
	// The store deletes files as we go; those count as nothing.
	_ = filepath.WalkDir(r.Dir, func(_ string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return nil
		}
		if info, err := entry.Info(); err == nil {
			total += info.Size()
		}
		return nil
	})
	return float64(total) / megabyte
}

// medianAndWorst measures some replicas.
func medianAndWorst(replicas []*replica, measure func(*replica) float64) (median, worst float64) {
	if len(replicas) == 0 {
		return 0, 0
	}
	values := make([]float64, len(replicas))
	for i, r := range replicas {
		values[i] = measure(r)
	}
	slices.Sort(values)
	return round(values[len(values)/2]), round(values[len(values)-1])
}
