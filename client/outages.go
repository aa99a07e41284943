package client

// An Outage is a booking's slot on a resource that is out of service, altogether or for some of that time.
type Outage struct {
	Claim
	Resource string `json:"resource"`
}

// OutagesPage is one page of outages, by resource and then by start. It may be empty though more follow.
type OutagesPage struct {
	Outages []Outage `json:"outages"`
	Next    string   `json:"next,omitzero"`
}
