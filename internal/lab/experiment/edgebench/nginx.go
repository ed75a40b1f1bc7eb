//go:build linux

package edgebench

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/user"
	"path/filepath"
	"sync"

	"vaselka/internal/lab/experiment/edgebench/mirror"
	"vaselka/internal/media"
)

// nginxConfig serves files that never change, except the plain playlist.
const nginxConfig = `daemon off;
user %[1]s;
worker_processes %[2]d;
worker_rlimit_nofile 20000;
pid nginx.pid;
error_log stderr;
events { worker_connections 19900; }
http {
	access_log off;
	sendfile on;
	tcp_nodelay on;
	keepalive_requests 1000000;
	open_file_cache max=1000 inactive=10s;
	types { application/vnd.apple.mpegurl m3u8; video/mp4 m4s; }
	client_body_temp_path .;
	proxy_temp_path .;
	fastcgi_temp_path .;
	uwsgi_temp_path .;
	scgi_temp_path .;
	ssl_protocols TLSv1.3;
	ssl_conf_command Ciphersuites TLS_AES_128_GCM_SHA256;
	ssl_certificate %[4]s;
	ssl_certificate_key %[5]s;
	server {
		listen %[3]s reuseport backlog=4096;
		root files;
		location = %[6]s { open_file_cache off; }
	}
}
`

// publications tells viewers when a static server has the next part, at no cost to the server. This makes it a
// bound for nginx, not a way to deploy it.
type publications struct {
	mutex sync.Mutex
	// notify receives the first position that has not been published.
	notify func(next media.Position)
}

func (p *publications) subscribe(notify func(next media.Position)) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.notify = notify
}

func (p *publications) announce(next media.Position) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.notify != nil {
		p.notify(next)
	}
}

func (s *server) startNginx(ctx context.Context) error {
	account, err := user.Current()
	if err != nil {
		return err
	}
	listen := s.address.String()
	if s.protocol.UsesTLS() {
		listen += " ssl"
	}
	if s.protocol.UsesHTTP2() {
		listen += " http2"
	}
	playlistPath, files := newReferenceStream(s.rung).formatPlaylistPath(), s.cluster.serverFiles
	config := fmt.Appendf(nil, nginxConfig, account.Username, len(s.cores), listen, files.Certificate, files.Key, playlistPath)
	if err := os.WriteFile(s.path("nginx.conf"), config, 0o600); err != nil {
		return err
	}

	s.publications = new(publications)
	ctx, cancel := context.WithCancel(ctx)
	var mirroring sync.WaitGroup
	s.cleanups = append(s.cleanups, func() { cancel(); mirroring.Wait() })
	mirroring.Go(func() {
		// A failure to write a file stops the publications, which fails the trial.
		_ = mirror.Follow(ctx, s.cluster.sourceEdge.URL, playlistPath, func(update *mirror.Update) error {
			return s.publishFiles(playlistPath, update)
		})
	})
	return s.startProcess("nginx", "-p", s.directory, "-e", "stderr", "-c", "nginx.conf")
}

// publishFiles also stores the playlist under its blocking request, query included, so that nginx may cache the file.
func (s *server) publishFiles(playlistPath string, update *mirror.Update) error {
	for path, body := range update.Parts {
		if err := s.writeFile(path, body); err != nil {
			return err
		}
	}
	err := errors.Join(s.writeFile(update.RequestPath, update.Playlist), s.writeFile(playlistPath, update.Playlist))
	s.publications.announce(update.Listing.Next)
	return err
}

func (s *server) writeFile(urlPath string, data []byte) error {
	path, temporaryPath := filepath.Join(s.path("files"), urlPath), s.path("next-file")
	if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(temporaryPath, data, 0o600)); err != nil {
		return err
	}
	return os.Rename(temporaryPath, path)
}
