package bench

import "slices"

// RoleCost is what the replicas of one role have taken during the timed part of a run.
type RoleCost struct {
	Replicas int     `json:"replicas"`
	TotalS   float64 `json:"total_cpu_s"`
	// These are medians.
	CPUS    float64 `json:"cpu_s"`
	StartMB float64 `json:"start_mb"`
	PeakMB  float64 `json:"peak_mb"` // since the process began
}

// costByRole tells apart the replica that was the primary at first, and those of the returning camps.
func costByRole(from, to usage, primary *replica, returning []string) map[string]RoleCost {
	roles := map[string][]*replica{}
	for r := range from.replicas {
		role := r.Role
		if r == primary {
			role = "primary"
		} else if slices.Contains(returning, r.Site) {
			role = "returning_" + role
		}
		roles[role] = append(roles[role], r)
	}
	costs := map[string]RoleCost{}
	for role, replicas := range roles {
		c := RoleCost{Replicas: len(replicas)}
		for _, r := range replicas {
			c.TotalS = round(c.TotalS + to.spent(from, r))
		}
		c.CPUS, _ = medianAndWorst(replicas, func(r *replica) float64 { return to.spent(from, r) })
		c.StartMB, _ = medianAndWorst(replicas, func(r *replica) float64 { return from.replicas[r].residentMB })
		c.PeakMB, _ = medianAndWorst(replicas, func(r *replica) float64 { return to.replicas[r].peakMB })
		costs[role] = c
	}
	return costs
}
