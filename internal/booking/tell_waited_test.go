package booking

import "testing"

// Ana waits for the commit of her amend, and so goes by its result. A dispatcher then moves the booking to the slots that the log takes her to know.
func TestAnothersEditIsListedAfterAResultThatTheOwnerMayHaveWaitedFor(t *testing.T) {
	for name, story := range map[string]func(s telling){
		"it was answered rejected, after a seen": func(s telling) {
			s.write(s, "a:2", seenOf(anasChanges(s.Tables)[0].Mark).copies[0])
			s.write(s, "a:3", asking("a:1", "C", "rejected"))
			s.dispatch("d:2", "a:1", "B")
		},
		"it is rejected, after another's edit": func(s telling) {
			amend := asking("a:1", "C", "C")
			amend.IfVersion = "a:1"
			s.write(s, "a:2", amend)
			s.dispatch("d:2", "a:1", "C")
		},
		"it is rejected, and commits after a later amend": func(s telling) {
			s.write(s, "a:3", asking("a:1", "A", "A"))
			s.dispatch("d:2", "a:1", "B")
			amend := asking("a:1", "A", "A")
			amend.IfVersion = "a:1"
			s.write(s, "a:2", amend)
			s.dispatch("d:3", "a:1", "A")
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newTelling(t)
			s.write(s, "a:1", asking("", "A", "A"))
			s.dispatch("d:1", "a:1", "B")
			story(s)
			if len(anasChanges(s.Tables)) == 0 {
				t.Error("the dispatcher's move is not listed")
			}
		})
	}
}
