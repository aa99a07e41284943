package column_test

import (
	"fmt"
	"reflect"
	"strings"
	"testing"

	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/schema"
	"emberline/internal/state/register"
	"emberline/internal/wire"
)

// variants calls visit with each field of v changed in turn, however deep it lies. It finds the fields
// by reflection, so that a new one is tried without anybody thinking of it.
func variants(v reflect.Value, path string, visit func(path string)) {
	before := reflect.New(v.Type()).Elem()
	before.Set(v)
	defer v.Set(before)
	switch v.Kind() {
	case reflect.Struct:
		for i := range v.NumField() {
			if field := v.Type().Field(i); field.IsExported() && !(field.Name == "Steps" && strings.Contains(path, ".Steps")) { // a step is no plan
				variants(v.Field(i), path+"."+field.Name, visit)
			}
		}
		return
	case reflect.Slice:
		if v.Len() == 0 {
			v.Set(reflect.MakeSlice(v.Type(), 1, 1))
		}
		variants(v.Index(0), path, visit)
	case reflect.Array:
		variants(v.Index(0), path, visit)
	case reflect.Pointer:
		if v.IsNil() {
			v.Set(reflect.New(v.Type().Elem()))
		}
		variants(v.Elem(), path, visit)
	case reflect.Bool:
		v.SetBool(!v.Bool())
	case reflect.String:
		v.SetString(v.String() + "x")
	default:
		if v.CanInt() {
			v.SetInt(v.Int() + 1)
		} else {
			v.SetUint(v.Uint() + 1)
		}
	}
	visit(path)
}

const kindsTried = 48 // of operation and of effect; more than there are

func TestNoFieldOfARequestIsDropped(t *testing.T) {
	window := schema.Window{Start: 600, End: 660}
	for op := range booking.Op(kindsTried) {
		for _, shown := range []booking.Shown{{}, {Known: true, Slots: []schema.Slot{{Resource: "T-1", Window: window}}, Cover: booking.Cover{Hold: "ridge"}}} {
			r := booking.Request{
				Op: op, Booking: "a:1", Hold: &schema.HoldTerms{ID: "ridge"}, Registration: new(register.Incident), Limit: new(register.Limit), Copy: booking.Copy{Shown: shown},
				Needs: []booking.Need{{Resource: "T-1", Window: window, Else: []booking.Fallback{{Kind: "tender", Shift: 30}}}},
			}
			try := func(name string, r booking.Request) {
				variants(reflect.ValueOf(&r).Elem(), fmt.Sprint(name, uint8(op)), func(path string) {
					expectCarried(t, path, wire.Writes{{Name: bayou.Name{Stream: 1, Seq: 1}, ID: "a:2", Body: r.Encode()}})
				})
			}
			if try("operation ", r); op.IsStep() {
				try("plan with a step ", booking.Request{Op: booking.Plan, Conditions: []string{""}, Steps: []booking.Step{{ID: "a:3", Request: r}}})
			}
		}
	}
}

func TestNoFieldOfAResultIsDropped(t *testing.T) {
	slots := []schema.Slot{{Resource: "T-1", Window: schema.Window{Start: 600, End: 660}}}
	for kind := range schema.EffectKind(kindsTried) {
		r := schema.Result{Old: kind == schema.MakeBooking || kind == schema.SetSlots || kind == schema.AddFence || kind.IsInNote(), Effects: []schema.Effect{{
			Kind: kind, Status: schema.StatusActive, Changed: true, Slots: slots, Hold: &schema.HoldTerms{ID: "ridge"}, RequestRow: &schema.RequestRow{},
			Notice: schema.Notice{Asked: slots, Answers: []schema.Answer{{Slots: slots}}},
		}}}
		variants(reflect.ValueOf(&r).Elem(), fmt.Sprint("effect ", uint8(kind)), func(path string) {
			entry := bayou.Entry{Name: bayou.Name{Stream: 1, Seq: 1}, ID: "a:2", Result: r.Encode()}
			expectCarried(t, path, wire.Commits{Block: bayou.Block{First: 1, Entries: []bayou.Entry{entry}}})
		})
	}
}

// farLink is shared, since a new one is costly to make.
var farLink link

func expectCarried(t *testing.T, path string, m wire.Message) {
	defer func() {
		if t.Failed() {
			t.Log("it changed", path)
		}
	}()
	farLink.carry(t, m)
}
