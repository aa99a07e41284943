package condition

import (
	"errors"
	"testing"
)

var errUnreadable = errors.New("the disk has failed")

type unreadableFacts struct{ Facts }

func (unreadableFacts) Stands(string) bool { panic(errUnreadable) }

type endlessBudget struct{ Budget }

func (endlessBudget) Charge(int, int) {}
func (endlessBudget) Left() int       { return 1 << 30 }

func TestAFailedReadIsNoAnswerToACondition(t *testing.T) {
	for _, text := range []string{"stands('c:1')", "!stands('c:1')", "stands('c:1') || true", "['c:1', 'c:2'].exists(b, stands(b))"} {
		func() {
			defer func() {
				if cause := recover(); cause != errUnreadable {
					t.Errorf("%s ended with %v", text, cause)
				}
			}()
			new(Evaluator).If(text, unreadableFacts{}, endlessBudget{})
		}()
	}
}
