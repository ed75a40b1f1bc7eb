package restream

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"strings"
	"testing"
	"time"

	gosrt "github.com/datarhei/gosrt"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var errNotDialed = errors.New("the test dials nothing")

// listDialedAddresses connects through a resolver that gives one of answers to each lookup. No packet is sent.
func listDialedAddresses(t *testing.T, url string, allowed []netip.Prefix, answers ...string) (dialed []string, err error) {
	dialer := Dialer{
		Guard: Guard{AllowedNetworks: allowed, LookupAddresses: func(context.Context, string, string) (addresses []netip.Addr, _ error) {
			for text := range strings.FieldsSeq(answers[0]) {
				addresses = append(addresses, netip.MustParseAddr(text))
			}
			answers = answers[1:]
			return addresses, nil
		}},
		DialTCP: func(_ context.Context, address netip.AddrPort) (net.Conn, error) {
			dialed = append(dialed, address.String())
			return nil, errNotDialed
		},
		DialSRT: func(_ context.Context, address netip.AddrPort, _ gosrt.Config) (gosrt.Conn, error) {
			dialed = append(dialed, address.String())
			return nil, errNotDialed
		},
	}
	target, err := ParseTarget(url)
	require.NoError(t, err)
	_, err = dialer.connect(t.Context(), target, nil)
	return dialed, err
}

func TestGuardJudgesTheDialedAddress(t *testing.T) {
	everything := parsePrefixes("0.0.0.0/0", "::/0")
	for _, group := range []struct {
		addresses                  string
		isPublic, isPermittedInAll bool
	}{
		{"203.0.113.7 2001:db8::7 ::ffff:203.0.113.7 64:ff9b::cb00:7107", true, true},
		{"127.0.0.1 127.9.9.9 ::1 10.0.0.1 172.16.0.1 192.168.1.1 100.64.0.1 fd12::1 fec0::1 ::ffff:10.0.0.1 64:ff9b::a00:1 64:ff9b:1::1 2002:7f00:1:: ::10.0.0.1", false, true},
		{"169.254.169.254 ::ffff:169.254.169.254 64:ff9b::a9fe:a9fe 2002:a9fe:a9fe:: fe80::1 fe80::1%eth0 0.0.0.0 0.1.2.3 :: 224.0.0.1 ff02::1 255.255.255.255 fd00:ec2::254 100.100.100.200", false, false},
	} {
		for address := range strings.FieldsSeq(group.addresses) {
			for _, url := range []string{"rtmp://target.test/app/key", "rtmps://target.test/app/key", "srt://target.test:9000"} {
				dialed, err := listDialedAddresses(t, url, nil, address)
				assert.Equal(t, group.isPublic, len(dialed) == 1, "%s at %s: %v", url, address, err)
				dialed, err = listDialedAddresses(t, url, everything, address)
				assert.Equal(t, group.isPermittedInAll, len(dialed) == 1, "%s at %s: %v", url, address, err)
			}
		}
	}
}

func TestOnlyThePermittedAnswersOfOneLookupAreDialed(t *testing.T) {
	dialed, err := listDialedAddresses(t, "rtmps://target.test/app/key", parsePrefixes("10.8.0.0/16"), "169.254.169.254 203.0.113.7 10.9.0.1 10.8.0.1", "127.0.0.1")
	require.ErrorIs(t, err, errNotDialed)
	require.Equal(t, []string{"203.0.113.7:443", "10.8.0.1:443"}, dialed)
}

func TestParseTarget(t *testing.T) {
	for url, expected := range map[string]Target{
		"RTMP://a.test/live2/k%20y\r\n": {scheme: "rtmp", host: "a.test", port: 1935, applicationURL: "rtmp://a.test/live2", application: "live2", streamName: "k%20y"},
		"rtmp://a.test/live2?backup=1/key": {
			scheme: "rtmp", host: "a.test", port: 1935, applicationURL: "rtmp://a.test/live2?backup=1", application: "live2?backup=1", streamName: "key",
		},
		"rtmps://[2001:db8::1]:444/a/b/key?s=1/2#3": {
			scheme: "rtmps", host: "2001:db8::1", port: 444, applicationURL: "rtmps://[2001:db8::1]:444/a/b", application: "a/b", streamName: "key?s=1/2#3",
		},
		"srt://a.test:9000?streamid=#!::r=a+b%26,m=publish&latency=200000&mode=caller&passphrase=0123456789": {
			scheme: "srt", host: "a.test", port: 9000, streamName: "#!::r=a+b&,m=publish", latency: 200 * time.Millisecond, passphrase: "0123456789", keySize: 16,
		},
	} {
		target, err := ParseTarget(url)
		require.NoError(t, err)
		assert.Equal(t, expected, target)
	}
	for _, url := range []string{
		"SECRET", "SECRET://a/b/c", "http://a/SECRET", "rtmp:///SECRET", "rtmp://u:SECRET@a/b/c", "rtmp://a:SECRET/b/c", "rtmp://a:0/b/SECRET", "rtmp://a?SECRET", "rtmp://a/b/SEC RET",
		"rtmp://[fe80::1%25eth0]/b/SECRET", "srt://a?streamid=SECRET", "srt://a:1/SECRET", "srt://a:1?SECRET", "srt://a:1?passphrase=SECRET", "srt://a:1?streamid=%SECRET", "srt://a:1?mode=listener",
	} {
		_, err := ParseTarget(url)
		require.Error(t, err, url)
		assert.NotContains(t, err.Error(), "SEC")
	}
}

func FuzzParseTarget(f *testing.F) {
	f.Add("rtmp://a.test/app/key?x=1")
	f.Add("srt://[::1]:9000?streamid=#!::r=a&latency=120")
	f.Fuzz(func(t *testing.T, url string) {
		if target, err := ParseTarget(url); err == nil {
			require.NotZero(t, target.port)
			require.NotContains(t, strings.TrimPrefix(target.String(), target.scheme+"://"), "/")
		}
	})
}
