package restream

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"net/url"
	"strconv"
	"strings"
	"time"
	"unicode"
)

const (
	maxURLSize = 2048
	// defaultSRTLatency leaves time for a few retransmissions across a continent.
	defaultSRTLatency = 500 * time.Millisecond
)

var defaultPorts = map[string]string{"rtmp": "1935", "rtmps": "443", "srt": ""}

// Target is the parsed URL of an output. All of it but the scheme, the host and the port is secret.
type Target struct {
	scheme, host string
	port         uint16
	// applicationURL, application and streamName are those of RTMP. streamName is also SRT's stream ID.
	applicationURL, application, streamName string
	passphrase                              string
	keySize                                 int
	latency                                 time.Duration
}

// ParseTarget reads an rtmp, rtmps or srt URL. No error quotes any part of it, since a key can be in the wrong position.
func ParseTarget(text string) (Target, error) {
	text = strings.TrimSpace(text)
	if len(text) > maxURLSize || strings.ContainsFunc(text, func(character rune) bool { return unicode.IsSpace(character) || unicode.IsControl(character) }) {
		return Target{}, fmt.Errorf("url has %d bytes, expected at most %d, and no spaces or control characters", len(text), maxURLSize)
	}
	// Package url would decode a key, and take the "#" of a stream ID for a fragment.
	address, query, hasQuery := strings.Cut(text, "?")
	scheme, address, _ := strings.Cut(address, "://")
	authority, path, _ := strings.Cut(address, "/")
	target := Target{scheme: strings.ToLower(scheme)}
	defaultPort, isSupported := defaultPorts[target.scheme]
	if !isSupported {
		return Target{}, errors.New("url must start with rtmp://, rtmps:// or srt://")
	}
	parsed, err := url.Parse("//" + authority)
	if err != nil || parsed.Hostname() == "" || strings.ContainsAny(authority, "@#%") {
		return Target{}, errors.New("url must have a host name or an IP address, without a user, a password or a zone")
	}
	port, err := strconv.ParseUint(cmp.Or(parsed.Port(), defaultPort), 10, 16)
	if target.host, target.port = parsed.Hostname(), uint16(port); err != nil || port == 0 {
		return Target{}, errors.New("url must have a port from 1 to 65535")
	}
	if target.scheme == "srt" {
		if path != "" {
			return Target{}, errors.New("an srt url has no path; give the key as ?streamid=KEY")
		}
		err := target.parseSRTQuery(query)
		return target, err
	}
	if target.application = path; strings.Contains(path, "/") {
		index := strings.LastIndex(path, "/")
		target.application, target.streamName = path[:index], path[index+1:]
	}
	if target.application == "" {
		return Target{}, errors.New("url must have a path, as in rtmp://HOST/APPLICATION/KEY")
	}
	if hasQuery && target.streamName != "" {
		target.streamName += "?" + query
	} else if hasQuery {
		// YouTube's backup address has the key behind the application's query.
		query, target.streamName, _ = strings.Cut(query, "/")
		target.application += "?" + query
	}
	target.applicationURL = target.scheme + "://" + authority + "/" + target.application
	return target, nil
}

func (t *Target) parseSRTQuery(query string) error {
	t.latency, t.keySize = defaultSRTLatency, 16
	for parameter := range strings.FieldsFuncSeq(query, func(character rune) bool { return character == '&' }) {
		name, encoded, _ := strings.Cut(parameter, "=")
		value, err := url.PathUnescape(encoded)
		if err != nil {
			return errors.New("url has a % that starts no escape; write it as %25")
		}
		number, _ := strconv.Atoi(value) // Each range excludes 0.
		switch {
		case name == "streamid" && len(value) <= 512:
			t.streamName = value
		case name == "passphrase" && len(value) >= 10 && len(value) <= 79:
			t.passphrase = value
		case name == "pbkeylen" && (number == 16 || number == 24 || number == 32):
			t.keySize = number
		case name == "latency" && number >= 20 && number <= 8000:
			t.latency = time.Duration(number) * time.Millisecond
		case name == "latency" && number >= 20_000 && number <= 8_000_000: // ffmpeg's unit
			t.latency = time.Duration(number) * time.Microsecond
		case parameter == "mode=caller", parameter == "transtype=live", parameter == "pkt_size=1316":
		default:
			return errors.New("an srt url takes streamid (at most 512 bytes), passphrase (10 to 79 bytes), pbkeylen (16, 24 or 32), " +
				"latency (20 to 8000 ms, or that in microseconds) and mode=caller")
		}
	}
	return nil
}

// String returns the part of the URL that is not secret.
func (t Target) String() string {
	return t.scheme + "://" + net.JoinHostPort(t.host, strconv.Itoa(int(t.port)))
}
