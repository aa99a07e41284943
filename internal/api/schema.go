package api

import (
	"maps"
	"slices"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/casing"

	"emberline/client"
	"emberline/internal/booking"
	"emberline/internal/schema"
	"emberline/internal/state/register"
)

const (
	idPattern     = `^[A-Za-z0-9._~:@+=-]*$`
	keyPattern    = `^([0-9a-f]{16})?$`
	namePattern   = `^[^\x00-\x1f\x7f-\x9f]*$`
	minutePattern = `^(19[7-9][0-9]|[2-9][0-9]{3})-(0[1-9]|1[0-2])-(0[1-9]|[12][0-9]|3[01])T` + clockPattern + `:00(\.0+)?(Z|[+-]` + clockPattern + `)$`
	clockPattern  = `([01][0-9]|2[0-3]):[0-5][0-9]`
)

var (
	latitude  = between(huma.TypeNumber, -90, 90)
	longitude = between(huma.TypeNumber, -180, 180)
	radius    = between(huma.TypeNumber, 0, booking.WithinMaxM/1000)
)

func between(kind string, least, most float64) huma.Schema {
	return huma.Schema{Type: kind, Minimum: &least, Maximum: &most}
}

// A rule narrows the schema of one field.
type rule func(*huma.Schema)

func textOf(pattern string, least, most int) rule {
	return func(s *huma.Schema) { s.Pattern, s.MinLength, s.MaxLength = pattern, &least, &most }
}

func listOf(least, most int) rule {
	return func(s *huma.Schema) { s.MinItems, s.MaxItems = &least, &most }
}

func each(most int, item rule) rule {
	return func(s *huma.Schema) {
		listOf(0, most)(s)
		item(s.Items)
	}
}

func rangeOf(limits huma.Schema) rule {
	return func(s *huma.Schema) { s.Minimum, s.Maximum = limits.Minimum, limits.Maximum }
}

// writeRules are the limits of the booking rules, as far as JSON Schema can say them. It
// can't compare a window's ends, count bytes or compile a condition.
func writeRules() map[string]map[string]rule {
	var (
		target       = textOf(idPattern, 1, booking.IDMax)
		optionalID   = textOf(idPattern, 0, booking.IDMax)
		name         = textOf(namePattern, 1, booking.NameMax)
		optionalName = textOf(namePattern, 0, booking.NameMax)
		owner        = textOf(`^([A-Za-z0-9][A-Za-z0-9._-]*(@[A-Za-z0-9][A-Za-z0-9._-]*)?)?$`, 0, booking.NameMax)
		label        = textOf("", 0, booking.LabelMax)
		key          = textOf(keyPattern, 0, 2*len(schema.KeyID{}))
		needs        = listOf(1, booking.NeedsMax)
		override     = textOf("", 0, booking.NoteMax)
		hours        = rangeOf(between(huma.TypeNumber, 0, booking.LimitWindowMax/60))
	)
	minute := func(s *huma.Schema) { s.Pattern = minutePattern }
	attributes := func(s *huma.Schema) {
		s.MaxProperties = new(booking.AttributesMax)
		textOf(namePattern, 0, booking.AttributeValueMax)(s.AdditionalProperties.(*huma.Schema))
	}
	versions := func(s *huma.Schema) {
		s.MaxProperties = new(booking.OthersMax)
		target(s.AdditionalProperties.(*huma.Schema))
	}
	tags, shift := each(schema.TagsMax, textOf(namePattern, 1, booking.TagMax)), rangeOf(between(huma.TypeInteger, -booking.ShiftMax, booking.ShiftMax))
	return map[string]map[string]rule{
		"Batch":       {"writes": listOf(0, client.BatchMax)},
		"Write":       {"id": optionalID, "note": textOf("", 0, booking.WriteNoteMax), "plan": listOf(1, booking.AlternativesMax)},
		"Alternative": {"if": textOf("", 0, booking.WhereMax), "do": listOf(1, booking.PlanStepsMax)},
		"Step":        {"id": optionalID},
		"Book":        {"needs": needs, "crew": label, "incident": label, "note": textOf("", 0, booking.NoteMax), "request": textOf(namePattern, 0, booking.LabelMax), "divert": each(booking.DivertMax, target), "for": owner, "override": override, "if_versions": versions},
		"Listed":      {"booking": target, "hours": needs},
		"Hours":       {"start": minute, "end": minute},
		"Positions":   {"positions": listOf(0, client.BatchMax)},
		"Move":        {"resource": name, "lat": rangeOf(latitude), "lon": rangeOf(longitude)},
		"Downtime":    {"resource": name, "start": minute, "end": minute},
		"PutHold":     {"id": target, "site": optionalName, "resources": each(schema.HoldResourcesMax, name), "start": minute, "end": minute},
		"Amend":       {"booking": target, "if_version": optionalID, "needs": needs, "for": owner, "crew": label, "incident": label, "note": textOf("", 0, booking.NoteMax), "override": override},
		"Release":     {"booking": target, "if_version": optionalID, "at": minute, "if_versions": versions},
		"Cancel":      {"booking": target, "if_version": optionalID, "if_versions": versions},
		"Archive":     {"before": minute},
		"Seen":        {"marks": listOf(1, booking.MarksMax)},
		"Told":        {"marks": listOf(1, booking.ToldMax)},
		"Revoke":      {"replica": key, "token": key, "name": optionalName, "note": textOf("", 0, booking.NoteMax)},
		"Need":        {"resource": optionalName, "start": minute, "end": minute, "else": listOf(0, booking.FallbacksMax)},
		"Point":       {"lat": rangeOf(latitude), "lon": rangeOf(longitude)},
		"Resource":    {"id": name, "kind": name, "lat": rangeOf(latitude), "lon": rangeOf(longitude), "tags": tags, "attributes": attributes},
		"PutIncident": {"name": textOf(namePattern, 1, booking.LabelMax), "lat": rangeOf(latitude), "lon": rangeOf(longitude), "priority": rangeOf(between(huma.TypeInteger, 0, register.PriorityMax))},
		"PutLimit":    {"id": target, "kind": optionalName, "tag": textOf(namePattern, 0, booking.TagMax), "hours": hours, "in_hours": hours},
		"Fallback": {
			"resource": optionalName, "kind": optionalName, "within_km": rangeOf(radius), "tags": tags,
			"where":         textOf("", 0, booking.WhereMax),
			"shift_minutes": shift, "until_minutes": shift,
		},
	}
}

// constrain adds to the schemas what the Go types don't say.
func constrain(schemas map[string]*huma.Schema) {
	for _, object := range schemas {
		for _, s := range object.Properties {
			s.Nullable = false // an answer gives an empty list as [], and leaves out what is absent
		}
	}
	for name, rules := range writeRules() {
		object := schemas[name]
		for field, narrow := range rules {
			narrow(object.Properties[field])
		}
		for field, s := range object.Properties {
			// Null is absent, except where refuseNull says otherwise.
			nullable := !slices.Contains(object.Required, field) && s.Type != huma.TypeNumber && s.Type != huma.TypeBoolean
			if s.Ref == "" {
				s.Nullable = nullable
			} else if nullable {
				object.Properties[field] = &huma.Schema{Description: s.Description, ReadOnly: s.ReadOnly, AnyOf: []*huma.Schema{{Ref: s.Ref}, {Type: "null"}}}
			}
		}
	}
	splitWrite(schemas)
	allowBadReports(schemas["Positions"].Properties["positions"])
}

// allowBadReports has a list of reports admit the bad ones, which stop no other. Only an unknown field is refused.
func allowBadReports(list *huma.Schema) {
	bad := &huma.Schema{
		Description: "A report that is no sound Move is named in the answer, and dropped.", AdditionalProperties: false,
		Properties: map[string]*huma.Schema{"resource": {}, "lat": {}, "lon": {}, "at": {}},
	}
	list.Items = &huma.Schema{AnyOf: []*huma.Schema{list.Items, bad}}
}

// splitWrite makes a Write one of BookWrite, CancelWrite and so on, which is the form of "exactly
// one operation" that code generators understand. The log keeps the single object, as LoggedWrite,
// so that a reader's types go on fitting when a later release adds an operation.
func splitWrite(schemas map[string]*huma.Schema) {
	const prefix = "#/components/schemas/"
	logged, union := schemas["Write"], &huma.Schema{Description: "An id and exactly one operation."}
	common, operations := map[string]*huma.Schema{}, map[string]*huma.Schema{}
	for field, s := range logged.Properties {
		switch {
		case field == "plan":
			list := *s
			list.Nullable, operations[field] = false, &list
		case s.AnyOf == nil:
			common[field] = s
		case !s.ReadOnly:
			operations[field] = s.AnyOf[0]
		}
	}
	for _, op := range slices.Sorted(maps.Keys(operations)) {
		one := &huma.Schema{Type: huma.TypeObject, AdditionalProperties: false, Required: []string{op}, Properties: maps.Clone(common)}
		if one.Properties[op] = operations[op]; op != "put_resource" && op != "put_incident" {
			delete(one.Properties, "leave")
		}
		if op != "plan" {
			delete(one.Properties, "keep")
		}
		name := casing.Camel(op) + "Write"
		schemas[name], union.OneOf = one, append(union.OneOf, &huma.Schema{Ref: prefix + name})
	}
	schemas["Write"], schemas["LoggedWrite"] = union, logged
	schemas["Entry"].Properties["write"].Ref = prefix + "LoggedWrite"
}
