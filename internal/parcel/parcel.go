// Package parcel is the envelope of the files that leave a replica: carried files and backups.
//
// A parcel is a line of text such as "emberline carry 2", then frames, each led by a 32-bit
// length. The first frame is the writer's certificate and the last is empty. After them
// comes the writer's signature of all that went before. Anybody can read a parcel, but nobody
// outside the cluster can make or change one.
package parcel

import (
	"bufio"
	"crypto/sha512"
	"encoding/binary"
	"errors"
	"fmt"
	"hash"
	"io"

	"emberline/internal/release"
	"emberline/internal/trust"
)

// A Kind says what a parcel's frames are.
type Kind string

const (
	Carry  Kind = "carry"
	Backup Kind = "backup"
)

const (
	// version is the format of the envelope, and of a carried file's frames. Earlier releases wrote versionMin.
	// A backup's first frame also gives the format of its folder.
	version, versionMin = 3, 2
	titleFormat         = "emberline %s %d\n"
	frameMax            = 96 << 20 // above wire.FrameMax
	certificateMax      = 4 << 10
)

// ErrRefused marks a file that is damaged, foreign or of another version.
var ErrRefused = errors.New("file refused")

func refusef(format string, args ...any) error {
	return fmt.Errorf("%w: %w", ErrRefused, fmt.Errorf(format, args...))
}

func refuseIfShort(err error) error {
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return refusef("it is cut short or damaged")
	}
	return err
}

// A Writer makes a parcel in one pass. It is worth nothing until Close has succeeded.
type Writer struct {
	id  *trust.Identity
	sum hash.Hash
	out *bufio.Writer // keeps its first error, and so reports it on every later write
}

// NewWriter begins a parcel.
func NewWriter(w io.Writer, kind Kind, id *trust.Identity) *Writer {
	p := &Writer{id: id, sum: sha512.New()}
	p.out = bufio.NewWriter(io.MultiWriter(w, p.sum))
	fmt.Fprintf(p.out, titleFormat, kind, version)
	_ = p.write(id.Certificates())
	return p
}

// Add appends a frame.
func (p *Writer) Add(frame []byte) error {
	if len(frame) == 0 || len(frame) > frameMax {
		return fmt.Errorf("a frame of %d bytes fits in no parcel", len(frame))
	}
	return p.write(frame)
}

func (p *Writer) write(frame []byte) error {
	_, _ = p.out.Write(binary.BigEndian.AppendUint32(nil, uint32(len(frame))))
	_, err := p.out.Write(frame)
	return err
}

// Close signs the parcel.
func (p *Writer) Close() error {
	_ = p.write(nil)
	if err := p.out.Flush(); err != nil {
		return err
	}
	signature, err := p.id.SignFile(p.sum.Sum(nil))
	if err != nil {
		return err
	}
	_, _ = p.out.Write(signature)
	return p.out.Flush()
}

// A Reader gives the frames of a parcel whose signature has been checked.
type Reader struct {
	Signer trust.Holder
	in     io.Reader
}

// Open reads the whole file once, in constant memory, to check it. So no frame of a damaged
// or foreign file is ever seen.
func Open(file io.ReadSeeker, kind Kind, id *trust.Identity) (*Reader, error) {
	signer, start, err := check(bufio.NewReader(file), kind, id.HolderOf)
	if err != nil {
		return nil, refuseIfShort(err)
	}
	if _, err := file.Seek(start, io.SeekStart); err != nil {
		return nil, err
	}
	return &Reader{Signer: signer, in: bufio.NewReader(file)}, nil
}

// Next returns the next frame, and io.EOF in place of the last.
func (r *Reader) Next() ([]byte, error) {
	frame, err := readFrame(r.in, frameMax)
	switch {
	case err == io.EOF:
		return nil, io.ErrUnexpectedEOF // the file has changed since Open
	case err == nil && len(frame) == 0:
		return nil, io.EOF
	}
	return frame, err
}

// check returns who signed the file, and where the frame after the certificate starts.
func check(file *bufio.Reader, kind Kind, holderOf func([]byte) (trust.Holder, error)) (signer trust.Holder, start int64, err error) {
	title, err := file.ReadSlice('\n')
	if err != nil && err != io.EOF && err != bufio.ErrBufferFull {
		return signer, 0, err
	}
	if err := checkTitle(string(title), kind); err != nil {
		return signer, 0, err
	}
	sum := sha512.New()
	sum.Write(title)
	in := io.TeeReader(file, sum)
	certificate, err := readFrame(in, certificateMax)
	if err != nil {
		return signer, 0, err
	}
	if signer, err = holderOf(certificate); err != nil {
		return signer, 0, refusef("it is from another cluster, or damaged: %w", err)
	}
	if err := skipFrames(in); err != nil {
		return signer, 0, err
	}
	signature, err := io.ReadAll(io.LimitReader(file, trust.SignatureSize+1))
	if err != nil {
		return signer, 0, err
	}
	if !signer.SignedFile(sum.Sum(nil), signature) {
		return signer, 0, refusef("it is damaged, or was changed after %s wrote it", signer.Name)
	}
	return signer, int64(len(title) + binary.Size(uint32(0)) + len(certificate)), nil
}

func checkTitle(title string, want Kind) error {
	var kind Kind
	var v int
	switch _, err := fmt.Sscanf(title, titleFormat, &kind, &v); {
	case err != nil || kind != want:
		return refusef("it is not an Emberline %s file", want)
	case v < versionMin:
		return refusef("it has format version %d, from before release 0.1.0, which no release reads", v)
	case v > version:
		return refusef("it has format version %d, but release %s reads up to %d; upgrade this replica", v, release.Name, version)
	}
	return nil
}

func skipFrames(in io.Reader) error {
	for {
		size, err := readSize(in, frameMax)
		if err != nil || size == 0 {
			return err
		}
		if _, err := io.CopyN(io.Discard, in, int64(size)); err != nil {
			return err
		}
	}
}

func readSize(in io.Reader, limit uint32) (size uint32, err error) {
	if err = binary.Read(in, binary.BigEndian, &size); err == nil && size > limit {
		err = refusef("it is damaged: a frame claims %d bytes", size)
	}
	return size, err
}

func readFrame(in io.Reader, limit uint32) ([]byte, error) {
	size, err := readSize(in, limit)
	if err != nil {
		return nil, err
	}
	frame := make([]byte, size)
	_, err = io.ReadFull(in, frame)
	return frame, err
}
