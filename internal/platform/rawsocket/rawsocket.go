// Package rawsocket reads and writes TCP sockets without telling the Go scheduler.
//
// An ordinary system call wakes the runtime's monitor thread, which then polls every 20 µs until the
// process is idle again. For a process that sleeps between small messages, that costs about as much
// as handling the message. A socket of package net is non-blocking, so its calls need no monitor.
// See journal/decisions/wake-ups.md.
package rawsocket

import "net"

type listener struct{ net.Listener }

// WrapListener applies Wrap to every connection that inner accepts.
func WrapListener(inner net.Listener) net.Listener { return listener{inner} }

func (l listener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return Wrap(conn), nil
}
