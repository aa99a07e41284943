// Package clients tests the TypeScript and Python clients as an integrator gets them. It builds
// each package, installs it in an empty folder, checks the types of the programs that use it, and
// runs those against real processes. It does the same with what two stock generators make of the
// OpenAPI document.
//
// The tests need the tools that .ci/client-tools installs, and skip without them.
package clients
