package store

import (
	"bytes"
	"encoding/json"
	"math/bits"
	"os"
	"path/filepath"

	"emberline/internal/disk"
)

// labelCopyName repeats the label. That has no checksum, so only a copy can tell a damaged one from another replica's.
const labelCopyName = "emberline.copy"

// formatByCopy returns the format that the copy gives, if that is the wanted replica's and the label, which
// has been refused, is only damaged: unreadable, no JSON, or one bit off. Otherwise it returns zero.
func (want label) formatByCopy(dir string, refused []byte) (format int) {
	spare, _ := os.ReadFile(filepath.Join(dir, labelCopyName)) // without it the refusal stands
	if !json.Valid(refused) || isOneBitOff(refused, spare) {
		format, _ = want.check(spare)
	}
	return format
}

func isOneBitOff(a, b []byte) bool {
	off := 0
	for i := range min(len(a), len(b)) {
		off += bits.OnesCount8(a[i] ^ b[i])
	}
	return off == 1 && len(a) == len(b)
}

// renewLabels rewrites whichever of the two is not as it should be. The folder is usable without that.
func renewLabels(dir string, l label) {
	var want bytes.Buffer
	_ = l.write(&want)
	for _, name := range []string{labelName, labelCopyName} {
		if text, _ := os.ReadFile(filepath.Join(dir, name)); !bytes.Equal(text, want.Bytes()) {
			_ = disk.WriteFile(filepath.Join(dir, name), want.Bytes())
		}
	}
}
