package store

import "crypto/sha256"

// AddSealers buffers voters' certificates, which are kept for ever. They become durable
// no later than the blocks that are appended after them.
func (h *History) AddSealers(certificates [][]byte) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, certificate := range certificates {
		sum := sha256.Sum256(certificate)
		h.extras = append(h.extras, put(key(sealerPrefix)+string(sum[:]), certificate))
	}
	h.point++
}

// LoadSealers returns the certificates that are durable.
func (h *History) LoadSealers() ([][]byte, error) {
	certificates, err := loadSealers(h.kv)
	return certificates, asDamage(err)
}

func loadSealers(kv KV) (certificates [][]byte, err error) {
	for p, err := range scan(kv, key(sealerPrefix), key(sealerPrefix+1)) {
		if err != nil {
			return nil, err
		}
		certificates = append(certificates, p.Value)
	}
	return certificates, nil
}
