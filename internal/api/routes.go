package api

import (
	"net/http"
	"slices"

	"emberline/client"
	"emberline/internal/trust"
)

// anybody marks a route that needs no bearer token.
const anybody trust.Rights = 0

// A route is an operation of the API: what serves it, and what the OpenAPI document says.
type route struct {
	method, path string
	rights       trust.Rights
	sessionless  bool // hands the session token back without heeding it
	writes       bool // takes the session token of another cluster or version for a new session
	serve        func(*call) (answer any, err error)

	name, summary string
	params        []param
	body, answer  any    // zero values of the JSON types
	media         string // of the answer, if it is not JSON
	problems      []int  // beyond those that any route may have
}

func (s *Server) routes() []route {
	waiting := []param{waitParam, staleParam, timeoutParam}
	refusals := []int{http.StatusForbidden, http.StatusRequestTimeout, http.StatusConflict, http.StatusRequestEntityTooLarge, http.StatusInsufficientStorage}
	notFound, unknown := []int{http.StatusNotFound}, []int{http.StatusNotFound, http.StatusGone}
	return []route{{
		method: http.MethodPost, path: "/v1/writes", rights: trust.Crew, writes: true, serve: s.writes.postWrite,
		name: "submit", summary: "Accept one write, and answer once it is on disk",
		params: append(slices.Clip(waiting), urgentParam, waitedParam, retryParam, firstSessionParam), body: client.Write{}, answer: client.Result{}, problems: refusals,
	}, {
		method: http.MethodPost, path: "/v1/writes/batch", rights: trust.Crew, writes: true, serve: s.writes.postBatch,
		name: "submit-batch", summary: "Accept up to 10,000 writes in order, all or none",
		params: append(slices.Clip(waiting), retryParam, firstSessionParam), body: client.Batch{}, answer: client.Results{}, problems: refusals,
	}, {
		method: http.MethodPost, path: "/v1/dry-run", rights: trust.Crew, serve: s.postDryRun,
		name: "dry-run", summary: "What a batch of books would be answered now; nothing is stored",
		params: reading(), body: client.Batch{}, answer: client.Results{}, problems: refusals[:len(refusals)-1],
	}, {
		method: http.MethodGet, path: "/v1/writes/{id}", rights: trust.Read, serve: s.reads.getWrite,
		name: "get-result", summary: "A write's result now",
		params: reading(idParam, waitParam), answer: client.Result{}, problems: unknown,
	}, {
		method: http.MethodGet, path: "/v1/bookings/{id}", rights: trust.Read, serve: s.reads.getBooking,
		name: "get-booking", summary: "A booking now",
		params: reading(idParam), answer: client.Booking{}, problems: unknown,
	}, {
		method: http.MethodGet, path: "/v1/resources", rights: trust.Read, serve: s.reads.listResources,
		name: "list-resources", summary: "The fleet, by id",
		params: reading(bareParam, afterParam, limitParam), answer: client.FleetPage{},
	}, {
		method: http.MethodGet, path: "/v1/resources/{id}", rights: trust.Read, serve: s.reads.getResource,
		name: "get-resource", summary: "One resource",
		params: reading(idParam), answer: client.Listing{}, problems: notFound,
	}, {
		method: http.MethodGet, path: "/v1/resources/{id}/bookings", rights: trust.Read, serve: s.reads.listClaims,
		name: "list-claims", summary: "A resource's active bookings that overlap a window, by start",
		params: reading(idParam, fromParam, toParam, afterNumberParam, limitParam), answer: client.ClaimsPage{}, problems: unknown,
	}, {
		method: http.MethodGet, path: "/v1/timeline", rights: trust.Read, serve: s.reads.getTimeline,
		name: "get-timeline", summary: "The calendars of up to 50 resources, at one moment",
		params: reading(resourcesParam, fromParam, toParam), answer: client.Timeline{}, problems: []int{http.StatusGone},
	}, {
		method: http.MethodGet, path: "/v1/outages", rights: trust.Read, serve: s.reads.listOutages,
		name: "list-outages", summary: "The booked slots whose resource is out of service within a window, acknowledged or not",
		params: reading(fromParam, toParam, afterParam, limitParam), answer: client.OutagesPage{}, problems: []int{http.StatusGone},
	}, {
		method: http.MethodGet, path: "/v1/availability", rights: trust.Read, serve: s.reads.listFree,
		name: "list-available", summary: "Free resources of a kind, nearest first",
		params: reading(kindParam, latParam, lonParam, withinParam, startParam, endParam, tagsParam, whereParam, afterRankParam, limitParam),
		answer: client.NearbyPage{},
	}, {
		method: http.MethodGet, path: "/v1/log", rights: trust.Read, serve: s.reads.listLog,
		name: "list-log", summary: "Committed writes and their results, in order",
		params: []param{afterCommitParam, limitParam, rowsParam, staleParam, timeoutParam}, answer: client.LogPage{}, problems: []int{http.StatusGone},
	}, {
		method: http.MethodGet, path: "/v1/results", rights: trust.Read, serve: s.reads.listResults,
		name: "list-results", summary: "Committed results, in order; only an archive truncates them, and never at a voter",
		params: []param{afterCommitParam, limitParam, rowsParam, staleParam, timeoutParam}, answer: client.LogPage{}, problems: []int{http.StatusGone},
	}, {
		method: http.MethodGet, path: "/v1/events", rights: trust.Read, serve: s.events.getEvents,
		name: "follow-events", summary: "Server-sent events, each holding a result, a booking, the counts of changes or the status",
		params: reading(clientParam, writesParam, bookingsParam, changesParam, ownedParam, statusParam, ownerParam, mineParam, crewParam, incidentParam, fromParam, toParam, apartParam, untoldParam, aheadParam, lateParam, lastEventParam), media: eventStream, problems: []int{http.StatusGone},
	}, {
		method: http.MethodGet, path: "/v1/session", rights: trust.Read, sessionless: true, serve: s.joinSession,
		name: "join-session", summary: "Make one session token of many",
		params: []param{tokensParam}, answer: client.Joined{},
	}, {
		method: http.MethodPost, path: "/v1/session/reset", rights: trust.Read, serve: s.reads.resetSession,
		name: "reset-session", summary: "Give up on the session's writes that this replica lacks",
		params: []param{timeoutParam}, answer: resetAnswer{},
	}, {
		method: http.MethodGet, path: "/v1/status", rights: trust.Read, sessionless: true, serve: s.operator.getStatus,
		name: "get-status", summary: "The replica's account of itself", answer: client.Status{},
	}, {
		method: http.MethodGet, path: "/healthz", sessionless: true, serve: s.operator.getHealth,
		name: "get-health", summary: "200 while the replica takes writes", answer: health{},
	}, {
		method: http.MethodGet, path: "/metrics", sessionless: true, serve: s.operator.getMetrics,
		name: "get-metrics", summary: "Prometheus metrics", media: "text/plain",
	}, {
		method: http.MethodGet, path: "/openapi.json", sessionless: true, serve: s.getDocument,
		name: "get-openapi", summary: "This document", answer: map[string]any{},
	}}
}

// reading adds the parameters of every read of a view.
func reading(params ...param) []param { return append(params, viewParam, staleParam, timeoutParam) }
