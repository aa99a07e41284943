package trust

import "fmt"

const commitsPurpose = "commits"

// A Notary signs commits in a voter's name, and lets any replica check them.
type Notary struct{ id *Identity }

// Notary returns this replica's notary.
func (i *Identity) Notary() Notary { return Notary{i} }

// Certificates returns the replica's own, for others to pass to Voter.
func (n Notary) Certificates() []byte { return n.id.Certificates() }

// Sign signs a statement about the committed log. Only a voter's signature counts.
func (n Notary) Sign(statement []byte) [SignatureSize]byte {
	return n.id.Sign(commitsPurpose, statement)
}

// A VoterKey checks what one voter's Notary has signed.
type VoterKey struct {
	Name   string
	ID     KeyID
	Signed func(statement []byte, signature [SignatureSize]byte) bool
}

// Voter checks that certificates are those of a voter of this cluster, past or present.
func (n Notary) Voter(certificates []byte) (VoterKey, error) {
	s, err := n.id.HolderOf(certificates)
	if err != nil {
		return VoterKey{}, err
	}
	if s.Role != Voter {
		return VoterKey{}, fmt.Errorf("%s is a %s, and only voters seal commits", s.Name, s.Role)
	}
	return VoterKey{Name: s.Name, ID: s.KeyID(), Signed: func(statement []byte, signature [SignatureSize]byte) bool {
		return s.Signed(commitsPurpose, statement, signature)
	}}, nil
}
