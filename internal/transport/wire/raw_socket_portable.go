//go:build !linux

package wire

import "net"

func wrapRawSocket(socket net.Conn) net.Conn { return socket }
