package trust

import (
	"crypto/ed25519"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"regexp"
	"strings"

	"emberline/internal/booking"
)

// The roles that a certificate can give.
const (
	Voter  = "voter"
	Camp   = "camp"
	Laptop = "laptop"
)

// Names end up in logs, paths and comma-separated flags.
var wordPattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,63}$`)

// certificateBytesMax has room for the longest names. No signature covers a certificate's
// length, so anybody who passes one on could otherwise pad it.
const certificateBytesMax = 1 << 10

// siteMark divides the names. A deputy signs only those of the form NAME@SITE, with its
// own site, and no server has such a name.
const siteMark = "@"

// NameAt returns the form of a name that belongs to a site. One with a site stays as it is.
func NameAt(name, site string) string {
	if strings.Contains(name, siteMark) {
		return name
	}
	return name + siteMark + site
}

// A Subject is whom a certificate is for.
type Subject struct {
	Name, Role string
	// Site, if set, makes a voter or camp server the authority's deputy there.
	Site string
}

// Lone returns the subject of a replica that is a site by itself: a laptop whose site has its name. See wire.IsLone.
func Lone(name string) Subject { return Subject{Name: name, Role: Laptop, Site: name} }

// IsLone reports whether s is such a subject.
func (s Subject) IsLone() bool { return s == Lone(s.Name) }

// IsName reports whether a token could have this name.
func IsName(name string) bool { return validateName(name) == nil }

func validateName(name string) error {
	if len(name) > booking.NameMax {
		return fmt.Errorf("%q is too long: a name and its site may have %d bytes in all", name, booking.NameMax)
	}
	for _, word := range strings.SplitN(name, siteMark, 2) {
		if err := validateWord(word); err != nil {
			return err
		}
	}
	return nil
}

// CheckSite says why a text can't name a site, if so.
func CheckSite(site string) error { return validateWord(site) }

func validateWord(word string) error {
	if !wordPattern.MatchString(word) {
		return fmt.Errorf("%q can't be a name or a site: use 1 to 64 letters, digits, dots, dashes and underscores", word)
	}
	return nil
}

func (s Subject) validate() error {
	if s.Site != "" {
		if err := validateWord(s.Site); err != nil {
			return err
		}
	}
	switch s.Role {
	case Voter, Camp:
		return validateWord(s.Name)
	case Laptop:
		return validateName(s.Name)
	}
	return fmt.Errorf("unknown role %q: use voter, camp or laptop", s.Role)
}

func (s Subject) isDeputy() bool { return s.Site != "" && (s.Role == Voter || s.Role == Camp) }

func (s Subject) template() *x509.Certificate {
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: s.Name, OrganizationalUnit: []string{s.Role}},
		NotBefore:   validFrom,
		NotAfter:    validUntil,
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
	if s.isDeputy() {
		template.Subject.Locality = []string{s.Site}
		template.KeyUsage |= x509.KeyUsageCertSign
		template.BasicConstraintsValid, template.IsCA, template.MaxPathLenZero = true, true, true
	}
	return template
}

func subjectOf(cert *x509.Certificate) Subject {
	s := Subject{Name: cert.Subject.CommonName}
	if units := cert.Subject.OrganizationalUnit; len(units) == 1 {
		s.Role = units[0]
	}
	if places := cert.Subject.Locality; len(places) == 1 {
		s.Site = places[0]
	}
	return s
}

// mayEnrol and mayGrant are a deputy's limits. It checks them to give a clear error, and
// everybody else checks them because it may have been stolen.
func (s Subject) mayEnrol(other Subject) error {
	if other.Role != Laptop {
		return fmt.Errorf("%s may enrol only laptops; a %s takes the cluster's authority", s.Name, other.Role)
	}
	if other.IsLone() {
		return fmt.Errorf("%s may enrol only the laptops of its own site; a lone replica takes the cluster's authority", s.Name)
	}
	return s.mayName(other.Name)
}

func (s Subject) mayGrant(name, rights string) error {
	if rights != Crew.String() {
		return fmt.Errorf("%s may issue only crew tokens; others take the cluster's authority", s.Name)
	}
	return s.mayName(name)
}

func (s Subject) mayName(name string) error {
	if _, site, _ := strings.Cut(name, siteMark); site != s.Site {
		return fmt.Errorf("%s may give only names that end in %s%s, not %q", s.Name, siteMark, s.Site, name)
	}
	return validateName(name)
}

// checkMember accepts a certificate that the authority signed, or a laptop's followed by
// that of the deputy who signed it. It reads no clock: see validFrom.
func (i *Identity) checkMember(chain []*x509.Certificate) error {
	if len(chain) == 0 || len(chain) > 2 {
		return fmt.Errorf("%d certificates were shown, not one or two", len(chain))
	}
	member, issuer := subjectOf(chain[0]), i.authority
	if len(chain) == 2 {
		issuer = chain[1]
		if err := errors.Join(i.checkDeputy(issuer), subjectOf(issuer).mayEnrol(member)); err != nil {
			return err
		}
	}
	if err := checkIssued(chain[0], issuer); err != nil {
		return fmt.Errorf("%q is not enrolled in cluster %s: %w", member.Name, i.Cluster, err)
	}
	return member.validate()
}

func (i *Identity) checkDeputy(cert *x509.Certificate) error {
	s := subjectOf(cert)
	if !s.isDeputy() || checkIssued(cert, i.authority) != nil {
		return fmt.Errorf("%q may not enrol replicas or issue tokens; ask at a camp server or a voter", s.Name)
	}
	return nil
}

// checkIssued also refuses what Certify would never make, since a deputy may be stolen.
func checkIssued(cert, issuer *x509.Certificate) error {
	if len(cert.Raw) > certificateBytesMax {
		return fmt.Errorf("its certificate has %d bytes, of at most %d", len(cert.Raw), certificateBytesMax)
	}
	if cert.PublicKeyAlgorithm != x509.Ed25519 {
		return errors.New("its key is not ed25519")
	}
	return cert.CheckSignatureFrom(issuer)
}

// keyOf takes a certificate that has passed checkIssued.
func keyOf(cert *x509.Certificate) ed25519.PublicKey { return cert.PublicKey.(ed25519.PublicKey) }

func rawOf(certs []*x509.Certificate) [][]byte {
	raw := make([][]byte, len(certs))
	for n, cert := range certs {
		raw[n] = cert.Raw
	}
	return raw
}
