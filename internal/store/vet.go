package store

import (
	"errors"
	"fmt"

	"emberline/internal/bayou"
	"emberline/internal/wire"
)

// A Vetter is given a history's certificates, and returns a check for its blocks.
type Vetter func(certificates [][]byte) (func(bayou.Block) error, error)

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
	for from := key(segmentPrefix); ; {
		p, err := seek(kv, from, key(blockPrefix+1))
		if err != nil || p.Key == "" {
			return err
		}
		b, err := wire.UnpackBlock(p.Value)
		if err == nil {
			err = vet(b)
		}
		if err != nil {
			return fmt.Errorf("the backup is refused: %w", err)
		}
		from = p.Key + "\x00"
	}
}
