package exchange

import (
	"bytes"
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"

	"emberline/client"
)

var (
	requiredColumns = []string{"id", "kind", "lat", "lon"}
	columnAliases   = map[string]string{"latitude": "lat", "longitude": "lon", "lng": "lon", "in service": "in_service"}
)

// columns gives the position of each column by its name.
type columns map[string]int

func (f *fleet) readCSV(data []byte) {
	rows := csv.NewReader(bytes.NewReader(data))
	rows.TrimLeadingSpace = true
	var header columns
	for {
		row, err := rows.Read()
		if err == io.EOF {
			return
		}
		if malformed, ok := errors.AsType[*csv.ParseError](err); ok {
			f.refuse(malformed.StartLine, malformed.Err)
			if header == nil {
				return
			}
			continue
		}
		line, _ := rows.FieldPos(0)
		if header == nil {
			if header, err = columnsOf(row); err != nil {
				f.refuse(line, err)
				return
			}
		} else if r, err := header.resource(row); err != nil {
			f.refuse(line, err)
		} else {
			f.add(line, r)
		}
	}
}

func columnsOf(row []string) (columns, error) {
	header := columns{}
	for i, name := range row {
		name = strings.ToLower(strings.TrimSpace(name))
		name = cmp.Or(columnAliases[name], name)
		if _, repeated := header[name]; repeated && name != "" {
			return nil, fmt.Errorf("two columns are named %q", name)
		}
		header[name] = i
	}
	for _, name := range requiredColumns {
		if _, ok := header[name]; !ok {
			return nil, fmt.Errorf("no column is named %s; begin the file with id,kind,lat,lon,tags,in_service", name)
		}
	}
	return header, nil
}

func (c columns) cell(row []string, name string) string {
	if i, ok := c[name]; ok {
		return strings.TrimSpace(row[i])
	}
	return ""
}

func (c columns) degrees(row []string, name string) (float64, error) {
	x, err := strconv.ParseFloat(c.cell(row, name), 64)
	if err != nil {
		return 0, fmt.Errorf("%s: %q is not a number; give decimal degrees", name, c.cell(row, name))
	}
	return x, nil
}

func (c columns) resource(row []string) (r Row, err error) {
	_, r.HasTags = c["tags"]
	r.HasService = c.cell(row, "in_service") != ""
	r.Resource = client.Resource{ID: c.cell(row, "id"), Kind: c.cell(row, "kind"), Tags: splitTags(c.cell(row, "tags"))}
	if r.Lat, err = c.degrees(row, "lat"); err != nil {
		return r, err
	}
	if r.Lon, err = c.degrees(row, "lon"); err != nil {
		return r, err
	}
	switch given := c.cell(row, "in_service"); strings.ToLower(given) {
	case "", "yes", "true", "1":
		r.InService = true
	case "no", "false", "0":
	default:
		return r, fmt.Errorf("in_service: %q is neither yes nor no", given)
	}
	return r, nil
}
