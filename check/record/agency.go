package record

// This file has the JSON of spec/agency.md.

// Limit is a duty limit.
type Limit struct {
	ID      string  `json:"id"`
	Kind    string  `json:"kind,omitzero"`
	Tag     string  `json:"tag,omitzero"`
	Hours   float64 `json:"hours,omitzero"`
	InHours float64 `json:"in_hours,omitzero"`
	Remove  bool    `json:"remove,omitzero"`
}

type Incident struct {
	Name string `json:"name"`
	Place
	Priority int `json:"priority,omitzero"`
}

type Warning struct {
	Resource string `json:"resource"`
	Limit    string `json:"limit"`
	Window
	Excess float64 `json:"excess_hours"`
}

// Offer has a book if a unit is free for its request.
type Offer struct {
	Book *Book `json:"book,omitzero"`
}

// Pilot names a unit that is only booked outright, and never edited, so that its tentative results can be foretold.
const Pilot = "pilot"

// PilotLimit is never changed.
var PilotLimit = Limit{ID: "pilot-day", Kind: Pilot, Hours: 8, InHours: 24}
