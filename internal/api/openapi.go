package api

import (
	"cmp"
	"net/http"
	"reflect"
	"slices"
	"strconv"

	"github.com/danielgtaylor/huma/v2"
	"github.com/go-json-experiment/json/jsontext"

	"emberline/client"
	"emberline/internal/trust"
)

// Document returns the OpenAPI document that a replica serves.
func Document() ([]byte, error) { return describe(new(Server).documented()).MarshalJSON() }

func (s *Server) getDocument(*call) (any, error) {
	document, err := s.document()
	return jsontext.Value(document), err
}

// describe has Huma derive the OpenAPI document from the routes and their Go types. Huma
// does not serve them: it would parse each write twice, once to validate it by reflection.
func describe(routes []route) *huma.OpenAPI {
	schemas := huma.NewMapRegistry("#/components/schemas/", huma.DefaultSchemaNamer)
	document := &huma.OpenAPI{
		OpenAPI: "3.1.0",
		Info: &huma.Info{
			Title:       "Emberline",
			Version:     "1",
			Description: "Book aircraft and tenders at any replica, with or without a link.",
		},
		Components: &huma.Components{
			Schemas:         schemas,
			SecuritySchemes: map[string]*huma.SecurityScheme{"bearer": {Type: "http", Scheme: "bearer"}},
		},
	}
	for _, rt := range routes {
		document.AddOperation(rt.operation(schemas))
	}
	constrain(schemas.Map())
	return document
}

func (rt route) operation(schemas huma.Registry) *huma.Operation {
	content := func(media string, value any) map[string]*huma.MediaType {
		if media == octetStream {
			return map[string]*huma.MediaType{media: {Schema: &huma.Schema{Type: huma.TypeString, Format: "binary"}}}
		}
		return map[string]*huma.MediaType{media: {Schema: schemas.Schema(reflect.TypeOf(value), true, "")}}
	}
	op := &huma.Operation{
		Method: rt.method, Path: rt.path, OperationID: rt.name, Summary: rt.summary, Description: descriptions[rt.method+" "+rt.path],
		Responses: map[string]*huma.Response{},
	}
	respond := func(status int, media string, value any) {
		headers := map[string]*huma.Param{sessionParam.name: {Description: sessionParam.doc, Schema: &sessionParam.schema}}
		if slices.ContainsFunc(rt.params, func(p param) bool { return p.name == staleParam.name }) {
			headers[client.StaleHeader] = &huma.Param{Description: "true if the replica was behind the session, and answered because of stale=ok", Schema: &text}
		}
		headers[client.DisputedHeader] = &huma.Param{Description: "true if the replica calls nothing final, since it has met two logs or has been replaced", Schema: &text}
		op.Responses[strconv.Itoa(status)] = &huma.Response{Description: http.StatusText(status), Headers: headers, Content: content(media, value)}
	}

	params, problems := rt.params, slices.Concat(rt.problems, []int{http.StatusBadRequest})
	if rt.rights != anybody {
		op.Security = []map[string][]string{{"bearer": {}}}
		problems = slices.Concat(problems, []int{http.StatusUnauthorized})
	}
	if rt.rights != anybody && rt.rights != trust.Read {
		problems = slices.Concat(problems, []int{http.StatusForbidden})
	}
	if !rt.sessionless {
		params = slices.Concat(params, []param{sessionParam})
		problems = slices.Concat(problems, []int{http.StatusServiceUnavailable})
	}
	for _, p := range params {
		op.Parameters = append(op.Parameters, &huma.Param{
			Name: p.name, In: cmp.Or(p.in, "query"), Description: p.doc, Required: p.required, Schema: &p.schema,
			AllowEmptyValue: p.in == "" && !p.required, // it counts as absent
		})
	}
	switch rt.body.(type) {
	case nil:
	case file:
		op.RequestBody = &huma.RequestBody{Required: true, Content: content(octetStream, "")}
	default:
		op.RequestBody = &huma.RequestBody{Required: true, Content: content("application/json", rt.body)}
	}
	if rt.media != "" {
		respond(http.StatusOK, rt.media, "")
	} else {
		respond(http.StatusOK, "application/json", rt.answer)
	}
	for _, status := range problems {
		respond(status, problemJSON, client.Problem{})
	}
	return op
}
