// Package proxy learns a client's address from a trusted proxy: from the PROXY protocol of versions 1 and 2, or
// from the header field X-Forwarded-For.
package proxy

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"strings"
)

const (
	version1Signature = "PROXY "
	version2Signature = "\r\n\r\n\x00\r\nQUIT\n"
	// minHeaderSize is that of "PROXY UNKNOWN\r\n", and maxVersion1Size the specification's limit.
	minHeaderSize    = 15
	maxVersion1Size  = 107
	version2HeadSize = 16

	// The bytes of version 2 that follow its signature.
	commandLocal, commandProxy = 0x20, 0x21
	familyTCP4, familyTCP6     = 0x11, 0x21
)

// ReadHeader consumes exactly one PROXY header. The client is the zero value for a connection that the proxy makes on its
// own behalf, such as a health check.
func ReadHeader(reader io.Reader) (client netip.AddrPort, err error) {
	header := make([]byte, 0, maxVersion1Size)
	readMore := func(size int) error {
		start := len(header)
		header = append(header, make([]byte, size)...)
		_, err := io.ReadFull(reader, header[start:])
		return err
	}
	switch err = readMore(minHeaderSize); {
	case err != nil:
		return client, err
	case strings.HasPrefix(string(header), version2Signature):
		if err = readMore(version2HeadSize - minHeaderSize); err == nil {
			err = readMore(int(binary.BigEndian.Uint16(header[version2HeadSize-2:])))
		}
		if err != nil {
			return client, err
		}
		return parseVersion2(header[len(version2Signature)], header[len(version2Signature)+1], header[version2HeadSize:])
	case !strings.HasPrefix(string(header), version1Signature):
		return client, fmt.Errorf("the connection starts with %q, expected a PROXY header", header)
	}
	for header[len(header)-1] != '\n' && err == nil && len(header) < maxVersion1Size {
		err = readMore(1)
	}
	if err != nil {
		return client, err
	}
	return parseVersion1(string(header))
}

func parseVersion1(line string) (netip.AddrPort, error) {
	text, isComplete := strings.CutSuffix(line, "\r\n")
	fields := strings.Split(text, " ")
	if isComplete && fields[1] == "UNKNOWN" {
		return netip.AddrPort{}, nil
	}
	if isComplete && len(fields) == 6 {
		for family, format := range map[string]string{"TCP4": "%s:%s", "TCP6": "[%s]:%s"} {
			if client, err := netip.ParseAddrPort(fmt.Sprintf(format, fields[2], fields[4])); err == nil && fields[1] == family {
				return client, nil
			}
		}
	}
	return netip.AddrPort{}, fmt.Errorf("the PROXY header is %q, expected a protocol, two addresses and two ports", line)
}

func parseVersion2(command, family byte, body []byte) (netip.AddrPort, error) {
	addressSize := map[byte]int{familyTCP4: 4, familyTCP6: 16}[family]
	switch {
	case command != commandLocal && command != commandProxy:
		return netip.AddrPort{}, fmt.Errorf("the PROXY header has the version and command %#x, expected 0x20 or 0x21", command)
	case command == commandLocal || addressSize == 0:
		return netip.AddrPort{}, nil
	case len(body) < 2*addressSize+4:
		return netip.AddrPort{}, errors.New("the PROXY header ends within its addresses")
	}
	address, _ := netip.AddrFromSlice(body[:addressSize]) // Both sizes are valid.
	return netip.AddrPortFrom(address, binary.BigEndian.Uint16(body[2*addressSize:])), nil
}
