package wire

import (
	"strconv"
	"strings"
)

// ProtocolVersion ends the ALPN name of every service, so nodes of different versions refuse each other. A new field of a
// message leaves it unchanged, since a receiver skips the fields that it does not know. Raising it takes a stop of the whole cluster.
const ProtocolVersion = 2

func formatProtocolName(service string) string { return service + "/" + strconv.Itoa(ProtocolVersion) }

// ParseProtocolName splits an ALPN name. The version is 0 if the name has none.
func ParseProtocolName(name string) (service string, version int) {
	service, versionText, _ := strings.Cut(name, "/")
	version, _ = strconv.Atoi(versionText)
	return service, version
}
