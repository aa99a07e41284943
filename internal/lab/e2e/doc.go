// Package e2e tests the product from outside: real processes, disks and sockets,
// driven through the public client and the command line.
//
// Most tests run on a lab (harness_test.go), with the writes of writes_test.go and the checks
// of await_test.go and expect_test.go. Those of enrolment and of the commit group set up each
// computer by commands alone (computer_test.go). Hostile ones pose as a member: with raw
// frames (intruder_test.go), or with writes that they sign themselves (forger_test.go).
package e2e
