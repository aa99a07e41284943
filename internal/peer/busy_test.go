package peer

import (
	"bytes"
	"errors"
	"net"
	"os"
	"testing"
	"testing/synctest"
	"time"
)

// A recorder is a stream that keeps what is written.
type recorder struct {
	stream
	written bytes.Buffer
}

func (r *recorder) Write(p []byte) (int, error) { return r.written.Write(p) }

func TestAConnectionSpeaksForABusyReplicaButNotForAHungOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		out := new(recorder)
		c := &Conn{stream: out}
		for _, step := range []struct {
			every, lasts time.Duration
			frames       int
		}{{time.Second, 2500 * time.Millisecond, 2}, {0, time.Minute, 0}, {time.Second, time.Minute, 5}} {
			c.SetBusy(step.every)
			time.Sleep(step.lasts)
			c.writing.Lock()
			if got := out.written.Next(1000); !bytes.Equal(got, bytes.Repeat(busyFrame, step.frames)) {
				t.Errorf("%+v: it sent %x", step, got)
			}
			c.writing.Unlock()
		}
	})
}

func TestALimitThatKeepsChangingStillEndsASilentLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		near, far := net.Pipe()
		c := &secured{socket: &socket{Conn: near}}
		go func() {
			for i := range time.Duration(10) {
				c.SetSilence(3*time.Second + i)
				time.Sleep(time.Second)
			}
			far.Close()
		}()
		if _, err := c.socket.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("it ended with %v", err)
		}
		time.Sleep(time.Minute)
	})
}
