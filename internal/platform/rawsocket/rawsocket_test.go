package rawsocket

import (
	"net"
	"testing"

	"golang.org/x/net/nettest"
)

func TestBehaveLikeNetConn(t *testing.T) {
	nettest.TestConn(t, func() (client, server net.Conn, stop func(), err error) {
		listener, err := nettest.NewLocalListener("tcp")
		if err != nil {
			return nil, nil, nil, err
		}
		defer listener.Close()
		if client, err = net.Dial("tcp", listener.Addr().String()); err != nil {
			return nil, nil, nil, err
		}
		server, err = WrapListener(listener).Accept()
		return Wrap(client), server, func() {
			client.Close()
			server.Close()
		}, err
	})
}
