package exchange

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"emberline/client"
)

// A feature is the part of an RFC 7946 Feature that describes a resource.
type feature struct {
	ID       label `json:"id"`
	Geometry struct {
		Type        string         `json:"type"`
		Coordinates jsontext.Value `json:"coordinates"`
	} `json:"geometry"`
	Properties struct {
		ID        label    `json:"id"`
		Kind      string   `json:"kind"`
		Tags      *tagList `json:"tags"`
		InService *bool    `json:"in_service"`
	} `json:"properties"`
}

// A label is a string or a number.
type label string

func (l *label) UnmarshalJSON(value []byte) error {
	if jsontext.Value(value).Kind() == '0' {
		*l = label(value)
		return nil
	}
	return json.Unmarshal(value, (*string)(l))
}

// A tagList is a list, or one string as GIS programs write it.
type tagList []string

func (t *tagList) UnmarshalJSON(value []byte) error {
	var cell string
	if json.Unmarshal(value, &cell) == nil {
		*t = splitTags(cell)
		return nil
	}
	return json.Unmarshal(value, (*[]string)(t))
}

// readGeoJSON takes each feature as the decoder reaches it, which is what gives it a line.
func (f *fleet) readGeoJSON(data []byte) {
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
		if r, err := resourceOf(value); err != nil {
			f.refuse(line, fmt.Errorf("%s: %w", d.StackPointer(), err))
		} else {
			f.add(line, r)
		}
		return nil
	})
	var collection struct {
		Type     string    `json:"type"`
		Features []feature `json:"features"`
	}
	err := json.Unmarshal(data, &collection, json.WithUnmarshalers(each))
	if syntax, ok := errors.AsType[*jsontext.SyntacticError](err); ok {
		f.refuse(lineAt(syntax.ByteOffset), fmt.Errorf("malformed JSON: %w", syntax.Err))
	} else if err != nil || collection.Type != "FeatureCollection" {
		f.refuse(1, errors.New("not a GeoJSON FeatureCollection"))
	}
}

func resourceOf(value jsontext.Value) (Row, error) {
	var given feature
	if wrong, ok := errors.AsType[*json.SemanticError](json.Unmarshal(value, &given)); ok {
		return Row{}, fmt.Errorf("%s has the wrong type", cmp.Or(wrong.JSONPointer.LastToken(), "the feature"))
	}
	var position []*float64 // so that null doesn't pass for zero
	err := json.Unmarshal(given.Geometry.Coordinates, &position)
	if err != nil || given.Geometry.Type != "Point" || len(position) < 2 || position[0] == nil || position[1] == nil {
		return Row{}, errors.New("the geometry is not a Point at [lon, lat]")
	}
	p := given.Properties
	r := Row{HasTags: p.Tags != nil, HasService: p.InService != nil, Resource: client.Resource{
		ID: string(cmp.Or(p.ID, given.ID)), Kind: p.Kind, Lat: *position[1], Lon: *position[0],
		InService: p.InService == nil || *p.InService,
	}}
	if r.HasTags {
		r.Tags = *p.Tags
	}
	return r, nil
}
