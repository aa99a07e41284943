package exchange

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// A feature is the part of an RFC 7946 Feature that describes a resource.
type feature struct {
	ID       jsontext.Value `json:"id"`
	Geometry struct {
		Type        string         `json:"type"`
		Coordinates jsontext.Value `json:"coordinates"`
	} `json:"geometry"`
	Properties map[string]jsontext.Value `json:"properties"`
}

var (
	// inDegrees matches the reference systems that GIS programs name for longitudes and latitudes: WGS 84, NAD83, ETRS89 and GDA.
	inDegrees = regexp.MustCompile(`(CRS:?8[34]|\b(4326|4979|4269|4617|6318|4258|4283|7844))$`)

	startsWithDate = regexp.MustCompile(`^\d{4}[-/]\d\d[-/]\d\d[T ]\d\d:`)

	// A GIS numbers its features, and keeps the name that people know in a property.
	rowNumber = regexp.MustCompile(`^((\w+\.)?\d+|\{?[[:xdigit:]-]{32,36}\}?)$`)
	naming    = regexp.MustCompile(`(id|name|unit|resource|asset|vehicle|truck|apparatus|equipment|callsign|label|title|number|designator|ident|identifier)(no|num|nr|code)?$`)
)

// readGeoJSON takes each feature as the decoder reaches it, which is what gives it a line.
func (f *reading) readGeoJSON(data []byte) {
	line, counted := 1, int64(0)
	lineAt := func(offset int64) int {
		offset = min(max(offset, counted), int64(len(data)))
		line += bytes.Count(data[counted:offset], []byte("\n"))
		counted = offset
		return line
	}
	each := json.UnmarshalFromFunc(func(d *jsontext.Decoder, _ *feature) error {
		value, err := d.ReadValue()
		if err != nil {
			return err
		}
		line := lineAt(d.InputOffset() - int64(len(value)))
		if r, err := f.resourceOf(line, value); err != nil {
			f.refuse(line, fmt.Errorf("%s: %w", d.StackPointer(), err))
		} else {
			f.add(line, r)
		}
		return nil
	})
	var collection struct {
		Type     string    `json:"type"`
		Features []feature `json:"features"`
		CRS      struct {
			Properties struct {
				Name string `json:"name"`
			} `json:"properties"`
		} `json:"crs"`
	}
	err := json.Unmarshal(data, &collection, json.WithUnmarshalers(each))
	if syntax, ok := errors.AsType[*jsontext.SyntacticError](err); ok {
		f.refuse(lineAt(syntax.ByteOffset), fmt.Errorf("malformed JSON: %w", syntax.Err))
	} else if crs := collection.CRS.Properties.Name; crs != "" && !inDegrees.MatchString(crs) {
		*f.findings = findings{} // what is wrong with each position follows from this
		f.refuse(1, fmt.Errorf("crs: the coordinates are in %s; export them as longitude and latitude, in WGS 84", crs))
	} else if err != nil || keyOf(collection.Type) != "featurecollection" {
		*f.findings = findings{}
		f.refuse(1, errors.New("not a GeoJSON FeatureCollection"))
	}
}

func (f *reading) resourceOf(line int, value jsontext.Value) (Row, error) {
	var given feature
	if wrong, ok := errors.AsType[*json.SemanticError](json.Unmarshal(value, &given)); ok {
		return Row{}, fmt.Errorf("%s has the wrong type", cmp.Or(wrong.JSONPointer.LastToken(), "the feature"))
	}
	attributes, seen := given.takeMapped()
	names := slices.Sorted(maps.Keys(given.Properties))
	l, err := layoutOf(slices.Clone(names), fieldID, fieldKind, fieldTags, fieldService)
	if err != nil {
		return Row{}, err
	}
	cells := make([]string, len(names))
	for i, name := range names {
		if cells[i] = textOf(given.Properties[name]); l.ignores(i) && f.attributeOf(l, i) == "" {
			f.ignore(fmt.Sprintf("the property %q", name))
		}
	}
	for _, field := range []field{fieldID, fieldKind, fieldTags} {
		i, found := l.at[field]
		if !found {
			continue
		}
		switch kind := given.Properties[names[i]].Kind(); {
		case kind == 'n' && field == fieldTags:
			delete(l.at, field)
			l.headings[i] = "" // or it would be an attribute
		case kind != 'n' && kind != '"' && kind != '0' && (kind != '[' || field != fieldTags):
			return Row{}, fmt.Errorf("%s has the wrong type", names[i])
		}
	}
	var members map[string]jsontext.Value
	_ = json.Unmarshal(value, &members) // it has just been read as an object
	for _, name := range slices.Sorted(maps.Keys(members)) {
		if !slices.Contains([]string{"type", "id", "bbox", "geometry", "properties"}, name) { // no field is read from these, but one may call the resource broken
			f.ignore(fmt.Sprintf("%q, which is outside the properties", name))
			l.headings, l.keys, cells = append(l.headings, name), append(l.keys, keyOf(name)), append(cells, textOf(members[name]))
			l.unread++
		}
	}
	r, err := l.row(cells, f.unitID)
	if err == nil && r.ID == "" {
		r.ID, err = given.ownID(l)
	}
	if err == nil {
		r.Lat, r.Lon, err = given.position()
	}
	if err == nil {
		err = f.readAttributes(line, l, cells, &r)
	}
	if r.Seen = seen; r.Attributes == nil {
		r.Attributes = attributes
	} else {
		maps.Copy(r.Attributes, attributes)
	}
	return r, err
}

// takeMapped takes out the properties that only a replica's own map has, and returns what those say of the unit itself.
// A GIS that has saved the map gives each feature every property, and may have made text of the attributes.
func (ft feature) takeMapped() (attributes map[string]string, seen bool) {
	isTime := func(name string) bool {
		value, has := ft.Properties[name]
		return has && (value.Kind() == 'n' || startsWithDate.MatchString(textOf(value)))
	}
	take := func(name string) string {
		defer delete(ft.Properties, name)
		return textOf(ft.Properties[name])
	}
	if _, has := ft.Properties["booking"]; has && isTime("until") {
		for _, name := range [...]string{"booking", "state", "crew", "incident", "until"} {
			take(name)
		}
	}
	if isTime("out_until") && take("out_until") != "" { // a service window says nothing of the time after it
		take(string(fieldService))
	}
	if text := textOf(ft.Properties["attributes"]); text == "" || json.Unmarshal([]byte(text), &attributes) == nil {
		take("attributes")
	} else {
		attributes = nil
	}
	return attributes, isTime("seen_at") && take("seen_at") != ""
}

// textOf returns a value as it would stand in a cell.
func textOf(value jsontext.Value) (text string) {
	if len(value) > 0 && json.Unmarshal(value, &text) != nil {
		return wholeNumber(string(value))
	}
	return text
}

// ownID returns the feature's id, for a resource that has none among its properties.
func (ft feature) ownID(l layout) (string, error) {
	if kind := ft.ID.Kind(); len(ft.ID) > 0 && kind != 'n' && kind != '"' && kind != '0' {
		return "", errors.New("id has the wrong type")
	}
	id := strings.TrimSpace(textOf(ft.ID))
	if rowNumber.MatchString(id) && slices.ContainsFunc(l.keys, naming.MatchString) {
		return "", fmt.Errorf("id: the feature's own, %s, seems to be a row number; put the resource's name in a property called id", id)
	}
	return id, nil
}

func (ft feature) position() (lat, lon float64, err error) {
	points := make([][]jsontext.Value, 1)
	switch keyOf(ft.Geometry.Type) {
	case "point":
		err = json.Unmarshal(ft.Geometry.Coordinates, &points[0])
	case "multipoint": // which a GIS makes of a whole layer
		err = json.Unmarshal(ft.Geometry.Coordinates, &points)
	default:
		return 0, 0, fmt.Errorf("the geometry is %s, and not a Point", cmp.Or(ft.Geometry.Type, "missing"))
	}
	single := err == nil && len(points) == 1 && len(points[0]) >= 2
	if single { // a converter from CSV may have left the numbers in quotes
		var latErr error
		lat, latErr = strconv.ParseFloat(textOf(points[0][1]), 64)
		lon, err = strconv.ParseFloat(textOf(points[0][0]), 64)
		err = cmp.Or(latErr, err)
	}
	if !single || err != nil {
		return 0, 0, fmt.Errorf("the geometry has the coordinates %.60s, and not two numbers as in [lon, lat]", strings.Join(strings.Fields(string(ft.Geometry.Coordinates)), ""))
	}
	return lat, lon, nil
}
