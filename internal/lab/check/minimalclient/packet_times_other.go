//go:build !linux

package minimalclient

import (
	"net"
	"time"
)

func measureWireTime(net.Conn) time.Duration { return 0 }
