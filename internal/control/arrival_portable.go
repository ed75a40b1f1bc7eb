//go:build !linux

package control

import (
	"net"
	"time"
)

func measureReceiveAge(net.Conn) (age time.Duration, isMeasured bool) { return 0, false }
