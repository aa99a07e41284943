# shellcheck shell=bash
# What .ci/run and .ci/sweep share. Each defines functions named stage_NAME and one named plan, and then calls main.
set -euo pipefail
script=$(cd "$(dirname "$0")" && pwd)/$(basename "$0")
cd "$(dirname "$script")/.."
logs=$PWD/run/ci/$(basename "$script")
cores=${CORES:-$(nproc)}
# The limit on a stage only ends one that hangs. Go's own comes first, since it prints the stacks.
limit_minutes=$((cores >= 16 ? 40 : 240))
computing_stages=()

# These packages only compute, on a simulated clock. All others count as running on the wall clock.
computing='/internal/(bayou|booking|commit|replica|(schema|state)(/[a-z]+)?|wire/column|lab/sim)$'

# share N prints the Nth part of the cores, but at least two.
share() { echo $((cores / $1 > 2 ? cores / $1 : 2)); }

# A seed with a bulk of writes keeps up to 2 GiB, and many cores run many of those at once. So they get two fifths of the memory, or at least 16 GiB.
memory_for_seeds() { awk '/^MemTotal/ { gib = $2 * 0.4 / 2^20 } END { printf "%dGiB", (gib > 16 ? gib : 16) }' /proc/meminfo; }

# -count=1, since Go's test cache doesn't see the source of a binary that a test builds.
long_tests() { .ci/gotest -tags long -count=1 -timeout "$((limit_minutes - 2))m" "$@"; }

# with_long_tests prints the packages whose tests depend on the tag long, or have a file that does.
with_long_tests() {
	{
		go list -test -f '{{range .Deps}}{{if eq . "emberline/internal/long"}}{{$.ImportPath}}{{end}}{{end}}' ./... | sed -n 's/\.test$//p'
		local files='{{.ImportPath}} {{.GoFiles}} {{.TestGoFiles}} {{.XTestGoFiles}}'
		comm -13 <(go list -f "$files" ./... | sort) <(go list -tags long -f "$files" ./... | sort) | cut -d ' ' -f 1
	} | sort -u
}

# -short keeps the sweeps small. What it skips has to run in a stage without the race detector.
race_tests() { RUN_WHOLE_ELSEWHERE=$(with_long_tests) long_tests -race -short "$@"; }

# stage runs one with its own log and time limit. A stage that only computes gets the time that the others leave.
stage() {
	local name=$1 niceness=0 code=0 job
	[[ " ${computing_stages[*]} " != *" $name "* ]] || niceness=19
	echo "== ${SECONDS}s: $name begins"
	nice -n $niceness timeout -k 30 "${limit_minutes}m" bash "$script" --inside "$name" </dev/null >"$logs/$name.log" 2>&1 &
	job=$!
	echo $job >"$logs/$name.pid"
	wait $job || code=$?
	rm "$logs/$name.pid"
	[ $code -ne 124 ] || echo "FAIL: stopped after $limit_minutes minutes" >>"$logs/$name.log"
	echo $code >"$logs/$name.code"
	if [ $code -eq 0 ]; then
		echo "== ${SECONDS}s: $name passed $(tail -n 1 "$logs/$name.log")"
	else
		echo "== ${SECONDS}s: $name FAILED; see $logs/$name.log"
	fi
}

# lane runs stages in turn, whether or not they pass.
lane() { for name in "$@"; do stage "$name"; done; }

# beside starts a command, and await waits for all that this shell has so started. On a small machine nothing runs side by side.
started=()
beside() {
	if [ "$cores" -lt 8 ]; then
		"$@"
	else
		(started=() && "$@") &
		started+=($!)
	fi
}
await() { for job in "${started[@]}"; do wait "$job"; done && started=(); }

passed() { [ "$(cat "$logs/$1.code" 2>/dev/null)" = 0 ]; }

stop() {
	trap '' INT TERM
	touch "$logs/stopped"
	cat "$logs"/*.pid 2>/dev/null | xargs -r kill 2>/dev/null # timeout passes that on to all that its stage has started
	exit 130
}

# report prints every log, those of failed stages last. A stage that has not run counts as failed.
report() {
	local failed=()
	for name in "$@"; do
		passed "$name" || { failed+=("$name") && continue; }
		printf '\n==== %s passed\n' "$name" && cat "$logs/$name.log"
	done
	for name in "${failed[@]}"; do
		printf '\n==== %s FAILED\n' "$name"
		cat "$logs/$name.log" 2>/dev/null || echo "It has not run."
	done
	printf '\n== %ds: ' "$SECONDS"
	[ ${#failed[@]} -eq 0 ] || { echo "FAILED: ${failed[*]}" && return 1; }
	echo "all $# stages passed"
}

main() {
	local all
	if [ "${1:-}" = --inside ]; then
		[ ! -e "$logs/stopped" ] || exit 130
		TIMEFORMAT='(%0R s, with %0U s of user and %0S s of system time)'
		time "stage_$2"
		return
	fi
	mapfile -t all < <(compgen -A function stage_ | sed 's/^stage_//')
	for name in "$@"; do
		[[ " ${all[*]} " == *" $name "* ]] || { echo "usage: $0 [STAGE ...], with these stages: ${all[*]}" >&2 && exit 2; }
	done
	[ $# -gt 0 ] || rm -rf "$logs"
	mkdir -p "$logs"
	rm -f "$logs/stopped"
	trap stop INT TERM
	if [ $# -gt 0 ]; then lane "$@"; else plan; set -- "${all[@]}"; fi
	report "$@"
}
