// Package pemfile reads certificates and keys as editors save them.
package pemfile

import (
	"cmp"
	"crypto/tls"
	"os"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// Read returns the content of a UTF-8 or UTF-16 file without its byte order mark, which would hide the first block.
func Read(path string) ([]byte, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	data, _, err = transform.Bytes(unicode.BOMOverride(transform.Nop), data)
	return data, err
}

// LoadKeyPair is tls.LoadX509KeyPair with Read.
func LoadKeyPair(certificatePath, keyPath string) (tls.Certificate, error) {
	certificate, certificateErr := Read(certificatePath)
	key, keyErr := Read(keyPath)
	if err := cmp.Or(certificateErr, keyErr); err != nil {
		return tls.Certificate{}, err
	}
	return tls.X509KeyPair(certificate, key)
}
