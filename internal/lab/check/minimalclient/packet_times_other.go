//go:build !linux

package minimalclient

import (
	"net"
	"time"
)

func measureWireTime(net.Conn) (wireTime time.Duration, sentSize uint64) { return 0, 0 }
