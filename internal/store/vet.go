package store

import (
	"errors"
	"fmt"

	"emberline/internal/bayou"
	"emberline/internal/wire"
)

// A Vetter is given a history's certificates, and returns a check for what they have signed.
type Vetter func(certificates [][]byte) (Check, error)

// A Check is shown the parts of all bases, and then the blocks in order, each with the point before it.
type Check interface {
	CheckPart(wire.Part) error
	CheckBlockAfter(before bayou.Point, b bayou.Block) error
}

// vetHistory shows a closed folder's blocks to the vetter, in order.
func vetHistory(dir string, vetter Vetter) (err error) {
	kv, err := historyStore.open(dir)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, kv.Close()) }()
	certificates, err := loadSealers(kv)
	if err != nil {
		return err
	}
	vet, err := vetter(certificates)
	if err != nil {
		return err
	}
	h, err := OpenHistory(kv, 0)
	var before bayou.Point
	if err == nil {
		before, err = vetBases(h, vet)
	}
	if err != nil {
		return fmt.Errorf("the backup is refused: %w", err)
	}
	for from := key(segmentPrefix); ; {
		p, err := seek(kv, from, key(blockPrefix+1))
		if err != nil || p.Key == "" {
			return err
		}
		b, err := h.blockIn(p)
		if err == nil {
			err = vet.CheckBlockAfter(before, b)
		}
		if err != nil {
			return fmt.Errorf("the backup is refused: %w", err)
		}
		from, before = p.Key+"\x00", bayou.Point{Commit: b.Last(), Digest: b.Digest}
	}
}

func (h *History) blockIn(p Pair) (bayou.Block, error) {
	r, err := recordIn(p)
	if err != nil {
		return bayou.Block{}, err
	}
	u, err := h.unitOf(r)
	if err != nil {
		return bayou.Block{}, err
	}
	return u.decode(wire.UnpackNumbered)
}

// vetBases returns the point at which the log starts.
func vetBases(h *History, vet Check) (floor bayou.Point, err error) {
	for _, b := range h.bases.held {
		if b.Held == 0 {
			return floor, fmt.Errorf("the base at commit %d has no parts", b.Commit)
		}
		for index := range b.Held {
			p, _, err := h.bases.Part(b.BaseID, index)
			if err = errors.Join(err, vet.CheckPart(p)); err != nil || p.Base != b.Base || p.Index != index {
				return floor, errors.Join(fmt.Errorf("part %d of the base at commit %d is not as a voter made it", index, b.Commit), err)
			}
		}
		if b.Adopted && b.Held != b.Parts {
			return floor, fmt.Errorf("the base at commit %d is not whole", b.Commit)
		}
	}
	return bayou.Point{Commit: h.bases.floor.Commit, Digest: h.bases.floor.Digest}, nil
}
