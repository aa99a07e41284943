package commit

import "slices"

// A laptop may have got commits while its server was down, and then been switched off. Nobody else knows of those, so a force must
// name it. That is all: laptops are off too often for anything else to wait for them.

// AllLaptops, among the sites that a force gives up, stands for the laptops that can't be asked. To give up a site is to give up its laptops too.
const AllLaptops = "all:laptops"

// unaskedLaptops names those that no voter has heard, of the sites that are not given up or still to be named.
func unaskedLaptops(sites, missing []Site, waived waiver) (names []string) {
	if slices.Contains(waived.names, AllLaptops) {
		return nil
	}
	for _, s := range sites {
		if len(s.Laptops) == 0 || waived.covers(s) || slices.ContainsFunc(missing, func(m Site) bool { return m.Name == s.Name }) {
			continue
		}
		asked := slices.Sorted(slices.Values(s.Asked))
		for _, name := range s.Laptops {
			if _, heard := slices.BinarySearch(asked, name); !heard {
				names = append(names, name)
			}
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(names)))
}
