#!/usr/bin/env bash
# Checks the models in this folder with Spin: no fork with the whole rule, and a fork without each part
# of it. Exits non-zero on any other outcome. Needs spin and a C compiler.
#
#   check.sh          the cases below, about seven minutes of CPU time
#   check.sh CASE...  one case, as a line of the table; with -DNAMED it prints how a fork came about,
#                     and with -DHC4 it stores only a hash of each state
set -euo pipefail

model=$(cd "$(dirname "$0")" && pwd)

cases() {
	grep -v '^#' <<-EOF
		# expect without        voters terms entries restarts other
		safe     NOTHING        3      2     2       3
		safe     NOTHING        5      2     2       1
		safe     NOTHING        3      2     2       2        -DUNSYNCED=1
		safe     NOTHING        3      3     3       1
		safe     NOTHING        5      3     3       3        -DSTAGED=1
		safe     NOTHING        3      2     3       1        -DCHANGES=2 -DFOUNDERS=1
		safe     NOTHING        3      2     3       1        -DLOST=1 -DCHANGES=1
		safe     NOTHING        3      2     2       2        -DLOST=1 -DUNSYNCED=1
		safe     NOTHING        4      2     2       1        -DCHANGES=1 -DFOUNDERS=3 -DSWAPS=1
		fork     BOTH_ROSTERS   4      3     4       1        -DCHANGES=1 -DFOUNDERS=3 -DSWAPS=1
		fork     OLD_CHECK      3      2     2       1        -DLOST=1
		fork     KEPT_ROSTER    3      2     3       1        -DCHANGES=2 -DFOUNDERS=1
		fork     KEEPING_FIRST  3      2     3       1        -DCHANGES=1 -DFOUNDERS=2
		safe     MARKER         3      3     3       1
		fork     MARKER         5      2     2       1
		fork     SECOND_ROUND   5      3     3       3        -DSTAGED=1
		fork     RECOVERY       3      2     2       1
		fork     FLOOR_TERM     3      3     3       1
		fork     LATER_TERMS    3      3     3       1
		fork     VOTE_FLOOR     3      3     3       1
		fork     CAMPAIGN_FLOOR 3      3     3       1
		fork     NEW_TERM       3      3     3       1
		fork     EVERY_ANSWER   3      3     3       1
		fork     FRESH_MARKER   3      3     3       1
		fork     NOTHING        3      2     2       2        -DFORGETFUL=2
		fork     NOTHING        3      2     2       2        -DCLEAN=1 -DLOST=1
		safe     NOTHING        3      5     -       -        -DRESTORED
		fork     ABSTAINING     3      5     -       -        -DRESTORED
		fork     CANDIDATE_TOO  3      5     -       -        -DRESTORED
		fork     SHARED_MARK    3      5     -       -        -DRESTORED -DMARKED=1
		fork     LATER_TERM     3      5     -       -        -DRESTORED
		fork     CATCHING_UP    3      5     -       -        -DRESTORED
		fork     WITHHOLDING    3      5     -       -        -DRESTORED
		safe     NOTHING        3      -     3       3        -DSITES=2
		safe     NOTHING        3      -     3       3        -DSITES=3
		fork     VOUCHED        3      -     3       2        -DSITES=3
		fork     MOVE_DOUBT     3      -     3       1        -DSITES=2
		fork     CAMPS_FIRST    3      -     3       1        -DSITES=2
		fork     MEMORY         3      -     3       1        -DSITES=3
		fork     NAMING         3      -     3       2        -DSITES=3
		safe     NOTHING        3      -     2       3        -DCOLD
		safe     NOTHING        3      -     3       2        -DCOLD
		safe     NOTHING        3      -     2       3        -DCOLD -DLOST=1
		fork     EVERY_SITE     3      -     2       2        -DCOLD
		fork     COMPARING      3      -     2       2        -DCOLD
		fork     MISSING        3      -     2       2        -DCOLD
		fork     NO_COUNTER     3      -     2       3        -DCOLD
		fork     UNTIL_HELD     3      -     2       4        -DCOLD
		fork     ANEW           3      -     2       4        -DCOLD
		fork     ALL_JUDGE      3      -     3       2        -DCOLD
		fork     LOST_COLD      3      -     2       1        -DCOLD -DLOST=1
		safe     NOTHING        3      2     2       2        -DPASSED_OVER
		fork     LINEAGE        3      2     2       1        -DPASSED_OVER
		fork     ASTRAY         3      2     2       1        -DPASSED_OVER
		fork     VOUCHING       3      2     2       1        -DPASSED_OVER
		fork     SECOND         3      2     2       1        -DPASSED_OVER
		fork     OWN_JUMP       3      2     2       2        -DPASSED_OVER
		fork     JUMPING        3      2     2       0        -DPASSED_OVER -DLEARNER=1
		safe     NOTHING        3      -     -       2        -DREPLACING
		fork     REFUSING       3      -     -       0        -DREPLACING
		fork     SAVED_FIRST    3      -     -       1        -DREPLACING
		fork     BESIDE_KEY     3      -     -       1        -DREPLACING
		fork     POLLING_ALL    3      -     -       0        -DREPLACING
		safe     NOTHING        3      2     2       1        -DOFFICES=2
		safe     NOTHING        3      2     2       1        -DOFFICES=0
		safe     NOTHING        3      2     2       0        -DOFFICES=2 -DCAMPS=2
		safe     NOTHING        3      3     3       0        -DOFFICES=2 -DWIPES=1 -DSTORY=347
		safe     NOTHING        3      2     3       1        -DOFFICES=0 -DSTORY=353
		safe     NOTHING        3      2     2       0        -DOFFICES=2 -DREPLACE=1 -DSTORY=74
		safe     NOTHING        3      2     2       0        -DOFFICES=2 -DCAMPS=2 -DSWAP=1 -DSTORY=43
		safe     NOTHING        3      2     3       1        -DOFFICES=2
		safe     NOTHING        3      3     3       0        -DOFFICES=0 -DCAMPS=2 -DSTORY=653
		safe     NOTHING        3      2     3       1        -DOFFICES=0 -DCAMPS=2 -DSTORY=353
		safe     NOTHING        5      2     2       0        -DOFFICES=3 -DTOGETHER=1
		fork     BOTH_OFFICES   3      2     2       0        -DOFFICES=2
		fork     BLOCKING       3      2     2       0        -DOFFICES=2
		fork     OVERLAP        3      2     2       0        -DOFFICES=2 -DCAMPS=2
		fork     CAMP_TERM      3      2     2       0        -DOFFICES=2
		fork     CAMP_VOTE      3      2     2       0        -DOFFICES=2
		fork     CAMP_LOG       3      2     2       0        -DOFFICES=2
		fork     BRIEFING       3      2     2       0        -DOFFICES=2 -DWIPES=1
		fork     BRIEFING       3      2     2       0        -DOFFICES=2 -DWIPES=2 -DCAMPS=2 -DSTOLEN=0
		fork     FRESH_BRIEF    3      2     3       0        -DOFFICES=2 -DWIPES=1 -DSTORY=347
		fork     JOINT          3      2     3       0        -DOFFICES=2 -DCAMPS=2 -DSWAP=1 -DSTORY=437
		fork     ASKING         3      2     3       1        -DOFFICES=2
		fork     PENDING        3      2     4       1        -DOFFICES=0 -DSTORY=3773
		fork     KEPT_BY_ALL    3      2     3       1        -DOFFICES=0 -DSTORY=353
		fork     OWN_QUORUM     3      2     3       1        -DOFFICES=0 -DSTORY=556
		fork     HEEDING        3      2     3       1        -DOFFICES=0 -DSTORY=353
		fork     ABSENT_ASKS    3      2     3       1        -DOFFICES=0
		fork     CAMPS_TOO      3      2     3       1        -DOFFICES=0 -DSTORY=353
		fork     CAMP_COMMIT    3      2     3       1        -DOFFICES=2
		fork     SUCCESSOR      3      2     2       0        -DOFFICES=2 -DREPLACE=1 -DSTORY=74
		fork     ASSUMPTION     3      2     2       1        -DOFFICES=2
		fork     NOTHING        3      2     2       0        -DOFFICES=2 -DWITNESS=1 -DCAMPS=0
		safe     NOTHING        3      2     2       0        -DOFFICES=2 -DWITNESS=1 -DSTOLEN=0 -DWIPES=1
		fork     COPIES         5      2     3       2        -DOFFICES=0 -DSTORY=70707 -DDEAD=2
	EOF
}

# outcome reads the verifier's report. A search that was cut short proves nothing.
outcome() {
	if grep -q 'assertion violated.*history' report; then
		echo fork
	elif grep -q 'errors: 0' report && ! grep -Eq 'too small|not completed|out of memory' report; then
		echo safe
	else
		echo error
	fi
}

check() {
	local expect=$1 found states file=recovery.pml storage=()
	if [[ " $* " == *' -DRESTORED '* ]]; then
		file=restored.pml
	elif [[ " $* " == *' -DSITES='* ]]; then
		file=standing.pml
	elif [[ " $* " == *' -DCOLD '* ]]; then
		file=cold.pml
	elif [[ " $* " == *' -DPASSED_OVER '* ]]; then
		file=passed.pml
	elif [[ " $* " == *' -DREPLACING '* ]]; then
		file=replaced.pml
	elif [[ " $* " == *' -DOFFICES='* ]]; then
		file=offices.pml
	fi
	if [[ " $* " == *' -DHC4 '* ]]; then
		storage=(-DHC4)
	fi
	scratch=$(mktemp -d)
	trap 'rm -rf "$scratch"' EXIT
	cd "$scratch"
	cp "$model"/*.pml .
	spin -DWITHOUT="$2" -DVOTERS="$3" -DTERMS="$4" -DENTRIES="$5" -DRESTARTS="$6" "${@:7}" -a "$file"
	"${CC:-cc}" -O1 -w -DSAFETY -DNOREDUCE -DNOFAIR "${storage[@]}" -o pan pan.c
	./pan -n -m200000 -w23 >report || true
	found=$(outcome)
	states=$(awk '/states, stored/ { print $1 }' report)
	printf '%-5s without %-14s %s voters, %s terms, %s entries, %s restarts %9s states  %s\n' \
		"$found" "${@:2:5}" "$states" "${*:7}"
	if [[ $found == fork && " $* " == *' -DNAMED '* ]]; then
		./pan -r -S | grep -E '^ *[0-9] [a-z]' | uniq
	fi
	if [[ $found != "$expect" ]]; then
		echo "expected $expect:" >&2
		cat report >&2
		exit 1
	fi
}

if ! command -v spin >/dev/null; then
	echo "spin is not installed; most systems have a package of that name" >&2
	exit 1
fi
if (($# > 0)); then
	check "$@"
else
	cases | xargs -L 1 -P "$(getconf _NPROCESSORS_ONLN)" "$model/check.sh"
fi
