package parcel

import (
	"bufio"
	"errors"
	"io"

	"emberline/internal/trust"
)

// Copy passes on to w what fetch writes, and fails unless that is a whole parcel of the kind, signed
// by the key that it names. It needs no identity, and so can't tell whose cluster that key is of.
func Copy(w io.Writer, kind Kind, fetch func(io.Writer) error) error {
	passing, copied := io.Pipe()
	verdict := make(chan error, 1)
	go func() {
		_, _, err := check(bufio.NewReader(passing), kind, trust.ClaimedHolder)
		verdict <- err // before fetch can fail because of it
		passing.CloseWithError(err)
	}()
	if err := fetch(io.MultiWriter(copied, w)); err != nil {
		copied.CloseWithError(io.ErrClosedPipe)
		if refusal := <-verdict; errors.Is(refusal, ErrRefused) {
			return refusal
		}
		return err
	}
	copied.Close()
	return refuseIfShort(<-verdict)
}
