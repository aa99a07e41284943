package booking

import (
	"emberline/internal/schema"
)

// A release may mend a rule without a new level, since replicas only apply effects. The primaries of one log may then
// differ in that rule, and an audit must know which of them has decided a write. So a committed result names the revision
// of the rules wherever a mended rule had a say in it, and any other result is the same in every revision. Code that
// decides otherwise than release 0.3.1 sets merge.revised, and code that decides otherwise than 0.4.0 sets merge.mended.
// journal/rules-revision.md has the reasons.

// Revision is that of this release's rules. Those of release 0.3.1 and before are revision 0.
const Revision = 2

// revision040 is that of release 0.4.0. A result that it would give too still names it, so that either release can audit the other's.
const revision040 = 1

// stamp completes the result of a write that has been judged.
func (m *merge) stamp(res *schema.Result) {
	if m.mended && res.At != 0 {
		res.SetRevision(Revision)
	} else if m.revised && res.At != 0 {
		res.SetRevision(revision040)
	}
}
