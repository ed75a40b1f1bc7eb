package httpclient

import "golang.org/x/sys/unix"

// deferPortSelection leaves the source port to connect, which can reuse one that other destinations use.
func deferPortSelection(descriptor int) error {
	return unix.SetsockoptInt(descriptor, unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1)
}
