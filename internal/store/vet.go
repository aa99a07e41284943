package store

import (
	"errors"
	"fmt"

	"emberline/internal/bayou"
	"emberline/internal/wire"
)

// A Vetter is given a history's certificates, and returns a check for its blocks. That
// refuses a block or returns it, without Packed if it has changed it.
type Vetter func(certificates [][]byte) (func(bayou.Block) (bayou.Block, error), error)

// vetHistory shows a closed folder's ranges to the vetter in order, and then its log.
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
	for from := key(rangePrefix); ; {
		p, err := seek(kv, from, key(logPrefix+1))
		if err != nil || p.Key == "" {
			return err
		}
		if err := vetUnit(kv, p, vet); err != nil {
			return fmt.Errorf("the backup is refused: %w", err)
		}
		from = p.Key + "\x00"
	}
}

func vetUnit(kv KV, p Pair, vet func(bayou.Block) (bayou.Block, error)) error {
	b, err := wire.UnpackBlock(p.Value)
	if err != nil {
		return err
	}
	if p.Key[0] == logPrefix && b.Entries[0].Form != bayou.Full { // no start would follow its digest
		return fmt.Errorf("commit %d is trimmed, but in no range", b.First)
	}
	if b, err = vet(b); err != nil || b.Packed != nil {
		return err
	}
	return kv.Commit([]Edit{put(p.Key, wire.PackBlock(b))})
}
