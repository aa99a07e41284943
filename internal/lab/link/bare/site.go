package main

import (
	"bufio"
	"context"
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"io"
	"os"
	"time"

	"emberline/internal/peer"
	"emberline/internal/trust"
	"emberline/internal/wire"
)

const (
	voterAddr    = "198.18.0.1:7401" // the first host's
	messageBytes = 8000

	heartbeat, heartbeatBytes = 3 * time.Second, 30
)

// An arrival is one direction of a return: seconds from the dial to its first and last message, and the longest that one took.
type arrival struct{ first, last, longest float64 }

func (a arrival) orLater(b arrival) arrival {
	return arrival{max(a.first, b.first), max(a.last, b.last), max(a.longest, b.longest)}
}

func (a arrival) String() string {
	return fmt.Sprintf("%.2f s (first %.2f, slowest message %.2f)", a.last, a.first, a.longest)
}

func play(id *trust.Identity) {
	in := bufio.NewReader(os.Stdin)
	if id.Role == trust.Voter {
		answer(peer.NewTransport(id, peer.Options{TCPOnly: *noUDP}))
	}
	fmt.Println()
	if must(in.ReadString('\n')); id.Role != trust.Voter {
		go comeBack(id)
	}
	must(io.Copy(io.Discard, in))
}

func answer(transport *peer.Transport) {
	listener := must(peer.Listen(voterAddr, ""))
	serve := func(conn *peer.Conn) { receive(conn, *up, func(dialed time.Time) { go send(conn, *down, dialed) }) }
	go func() { must(0, transport.AnswerQUIC(context.Background(), listener.Addr(), serve)) }()
	go func() {
		for {
			raw := must(listener.Accept())
			go func() {
				if conn, err := transport.Answer(context.Background(), raw); err == nil {
					serve(conn)
				}
			}()
		}
	}()
}

func comeBack(id *trust.Identity) {
	options := peer.Options{TCPOnly: *tcpOnly}
	if *congestion != "" {
		options.Congestion = peer.SystemCongestion
	}
	transport := peer.NewTransport(id, options)
	for range *returns {
		dialed := time.Now()
		conn := must(transport.DialEagerly(context.Background(), voterAddr))
		sent := make(chan struct{})
		go func() {
			send(conn, *up, dialed)
			close(sent)
		}()
		receive(conn, *down, func(time.Time) {})
		<-sent
		time.Sleep(heartbeat)
	}
}

// send puts the time of the dial, and its own, in each message. The first is short, like a Hello. Heartbeats follow.
func send(conn *peer.Conn, total int, dialed time.Time) {
	data := make([]byte, messageBytes)
	one := func(size int) bool {
		rand.Read(data)
		binary.BigEndian.PutUint64(data, uint64(dialed.UnixNano()))
		binary.BigEndian.PutUint64(data[8:], uint64(time.Now().UnixNano()))
		return conn.Send(conn.Encode([]wire.Message{wire.Group(data[:size])})) == nil
	}
	for ok := one(heartbeatBytes); ok && total > 0; total -= messageBytes {
		ok = one(messageBytes)
	}
	go func() {
		for time.Sleep(heartbeat); one(heartbeatBytes); {
			time.Sleep(heartbeat)
		}
	}()
}

func receive(conn *peer.Conn, total int, greeted func(dialed time.Time)) {
	var a arrival
	for total > 0 {
		m, _, err := conn.Receive()
		data := must(m, err).(wire.Group)
		at := func(i int) time.Time { return time.Unix(0, int64(binary.BigEndian.Uint64(data[i:]))) }
		if a.last, a.longest = time.Since(at(0)).Seconds(), max(a.longest, time.Since(at(8)).Seconds()); a.first == 0 {
			a.first = a.last
			greeted(at(0))
		} else {
			total -= len(data)
			time.Sleep(*reading)
		}
	}
	fmt.Println(a.first, a.last, a.longest)
}
