package etcdserver

import (
	"bytes"
	"cmp"
	"os"
	"path/filepath"

	"vaselka/internal/cluster/pki"
	"vaselka/internal/transport/pemfile"
)

// convertCertificate returns files that etcd, which takes only paths, can parse. It copies only a file that has a byte
// order mark, so that keys otherwise stay out of the data directory.
func convertCertificate(files pki.Files, dataDirectory string) (pki.Files, error) {
	directory := filepath.Join(dataDirectory, "certificates")
	if err := os.RemoveAll(directory); err != nil {
		return files, err
	}
	for name, path := range map[string]*string{"ca.crt": &files.Authority, "member.crt": &files.Certificate, "member.key": &files.Key} {
		stored, storedErr := os.ReadFile(*path)
		converted, err := pemfile.Read(*path)
		if err = cmp.Or(storedErr, err); err == nil && !bytes.Equal(stored, converted) {
			*path = filepath.Join(directory, name)
			err = cmp.Or(os.MkdirAll(directory, 0o700), os.WriteFile(*path, converted, 0o600))
		}
		if err != nil {
			return files, err
		}
	}
	return files, nil
}
