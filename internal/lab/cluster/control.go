package cluster

import (
	"bytes"
	"context"
	"crypto/subtle"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"time"

	"emberline/internal/lab/link"
)

const (
	orderTimeout    = time.Minute
	commandBytesMax = 4 << 10
)

type verb string

const (
	verbCut        verb = "cut"
	verbCutOneWay  verb = "cut-one-way"
	verbHeal       verb = "heal"
	verbSetLink    verb = "set-link"
	verbTraffic    verb = "traffic"
	verbKill       verb = "kill"
	verbStart      verb = "start"
	verbPause      verb = "pause"
	verbResume     verb = "resume"
	verbWipe       verb = "wipe"
	verbReenrol    verb = "reenrol"
	verbSetReserve verb = "set-reserve"
	verbSetBinary  verb = "set-binary"
	verbAddLaptop  verb = "add-laptop"
	verbMove       verb = "move"
	verbDown       verb = "down"
)

// A command goes to a lab's owner, by a call or over its control socket.
type command struct {
	Verb    verb
	Name    string // of a replica
	Site    string
	Up      bool
	Profile link.Profile
	Bytes   uint64
	Binary  string
}

type answer struct {
	Replica  Replica
	Up, Down uint64
	Error    string // over the control socket only
}

func (l *lab) do(ctx context.Context, cmd command) (a answer, err error) {
	switch cmd.Verb {
	case verbCut:
		err = l.network.Cut(cmd.Site)
	case verbCutOneWay:
		err = l.network.CutOneWay(cmd.Site, cmd.Up)
	case verbHeal:
		err = l.network.Heal(cmd.Site)
	case verbSetLink:
		err = l.network.SetProfile(cmd.Site, cmd.Profile)
	case verbTraffic:
		a.Up, a.Down, err = l.network.Traffic(cmd.Site)
	case verbAddLaptop:
		a.Replica, err = l.addLaptop(ctx, cmd.Site)
	case verbDown:
		err = l.close()
	default:
		err = l.doToReplica(ctx, cmd)
	}
	return a, err
}

func (l *lab) doToReplica(ctx context.Context, cmd command) error {
	l.mu.Lock()
	m := l.find(cmd.Name)
	l.mu.Unlock()
	if m == nil {
		return unknownReplica(cmd.Name)
	}
	switch cmd.Verb {
	case verbKill:
		return l.kill(m)
	case verbStart:
		return l.start(ctx, m)
	case verbPause:
		return l.setPaused(m, true)
	case verbResume:
		return l.setPaused(m, false)
	case verbSetReserve:
		l.setReserve(m, cmd.Bytes)
		return nil
	case verbSetBinary:
		l.setBinary(m, cmd.Binary)
		return nil
	case verbWipe:
		return l.wipe(m)
	case verbReenrol:
		return l.reenrol(m)
	case verbMove:
		return l.move(ctx, m, cmd.Site)
	}
	return fmt.Errorf("unknown command %q", cmd.Verb)
}

// serveControl opens the control socket. It is on loopback rather than in the
// lab's folder, whose path may be too long for a socket.
func (l *lab) serveControl() error {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	l.controlURL = "http://" + listener.Addr().String()
	l.control.Handler = http.HandlerFunc(l.handleCommand)
	go l.control.Serve(listener) // until close
	return nil
}

func (l *lab) handleCommand(w http.ResponseWriter, r *http.Request) {
	// The token also keeps a stale lab.json from steering a newer lab on the same port.
	if subtle.ConstantTimeCompare([]byte(r.Header.Get("Authorization")), []byte("Bearer "+l.token)) != 1 {
		http.Error(w, "not this lab's token", http.StatusUnauthorized)
		return
	}
	var cmd command
	if err := json.NewDecoder(http.MaxBytesReader(w, r.Body, commandBytesMax)).Decode(&cmd); err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	a, err := l.do(r.Context(), cmd)
	if err != nil {
		a.Error = err.Error()
	}
	_ = json.NewEncoder(w).Encode(a) // the sender may have left
}

// send hands a command to the owner of the lab that m describes.
func send(ctx context.Context, m manifest, cmd command) (answer, error) {
	body, err := json.Marshal(cmd)
	if err != nil {
		return answer{}, err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, m.Control, bytes.NewReader(body))
	if err != nil {
		return answer{}, err
	}
	request.Header.Set("Authorization", "Bearer "+m.Token)
	response, err := oneShot.Do(request)
	if err != nil {
		return answer{}, fmt.Errorf("the lab in %s does not answer (start it with `emberlab up`): %w", m.Dir, err)
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return answer{}, fmt.Errorf("the lab in %s is down, and another program answers on its port: %s", m.Dir, response.Status)
	}
	var a answer
	if err := json.NewDecoder(response.Body).Decode(&a); err != nil {
		return answer{}, err
	}
	if a.Error != "" {
		return a, errors.New(a.Error)
	}
	return a, nil
}
