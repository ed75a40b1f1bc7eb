package cache

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"vaselka/internal/delivery/cdn"
	"vaselka/internal/transport/wait"
)

// startTimeout allows for Varnish's C compiler on a busy machine.
const startTimeout = time.Minute

// program is a cache in its own process group.
type program struct {
	command    *exec.Cmd
	exited     chan struct{}
	readCounts func() (Counts, error)
}

// startVarnish leaves all decisions to the built-in VCL.
func startVarnish(ctx context.Context, config Config) (Cache, error) {
	var backends, additions strings.Builder
	for index, address := range config.Upstreams {
		fmt.Fprintf(&backends, "backend edge%d { .host = %q; }\n", index, address)
		fmt.Fprintf(&additions, " edges.add_backend(edge%d);", index)
	}
	text := fmt.Sprintf(`vcl 4.1;
import directors;
%s
sub vcl_init { new edges = directors.round_robin();%s }
sub vcl_recv { set req.backend_hint = edges.backend(); }
sub vcl_backend_fetch { set bereq.http.%s = %q; }
`, &backends, &additions, cdn.SecretHeader, config.Secret)
	instance := filepath.Join(config.Directory, "instance")
	started := &program{readCounts: func() (Counts, error) {
		var statistics struct {
			Counters map[string]struct{ Value int64 }
		}
		output, err := exec.Command("varnishstat", "-j", "-n", instance).Output()
		if err == nil {
			err = json.Unmarshal(output, &statistics)
		}
		getValue := func(name string) int64 { return statistics.Counters["MAIN."+name].Value }
		return Counts{getValue("cache_hit") + getValue("cache_miss") + getValue("s_pass"), getValue("backend_req")}, err
	}}
	return started, started.run(ctx, config, text, "varnishd", "-F", "-j", "none", "-T", "none", "-n", instance, "-a", config.Address,
		"-s", "malloc,512m", "-l", "8m", "-p", "feature=+http2", "-f")
}

func startNginx(ctx context.Context, config Config) (Cache, error) {
	protocol := ""
	if config.PrefersHTTP2 {
		protocol = " http2"
	}
	text := fmt.Sprintf(`%s
daemon off;
user root;
pid nginx.pid;
events { worker_connections 8000; }
worker_rlimit_nofile 16000;
http {
  log_format status $upstream_cache_status;
  access_log statuses.log status buffer=64k flush=100ms;
  client_body_temp_path .; proxy_temp_path .; fastcgi_temp_path .; uwsgi_temp_path .; scgi_temp_path .;
  proxy_cache_path objects keys_zone=objects:16m inactive=30s;
  map $request_uri $is_plain_playlist { ~_HLS_msn=|/index\.m3u8 0; "~^[^?]*/live/[^?]*\.m3u8(\?|$)" 1; }
  proxy_cache_bypass $is_plain_playlist;
  upstream edges { server %s; }
  %s
  server {
    listen %s%s;
    %s
    location /cdn/ {
      proxy_pass http://edges;
      proxy_cache objects;
      proxy_cache_lock on;
      proxy_set_header %s %q;
    }
  }
}
`, config.NginxMain, strings.Join(config.Upstreams, "; server "), config.NginxHTTP, config.Address, protocol, config.NginxServer, cdn.SecretHeader, config.Secret)
	started := &program{readCounts: func() (Counts, error) {
		statuses, err := os.ReadFile(filepath.Join(config.Directory, "statuses.log"))
		countLines := func(end string) int64 { return int64(bytes.Count(statuses, []byte(end+"\n"))) }
		return Counts{countLines(""), countLines("MISS") + countLines("EXPIRED") + countLines("BYPASS")}, err
	}}
	return started, started.run(ctx, config, text, "nginx", "-p", config.Directory, "-e", "stderr", "-c")
}

// run appends the path of a file with configuration to arguments.
func (p *program) run(ctx context.Context, config Config, configuration, name string, arguments ...string) error {
	path := filepath.Join(config.Directory, name+".conf")
	if err := errors.Join(os.MkdirAll(config.Directory, 0o700), os.WriteFile(path, []byte(configuration), 0o600)); err != nil {
		return err
	}
	log, err := os.Create(filepath.Join(config.Directory, name+".log"))
	if err != nil {
		return err
	}
	defer log.Close()
	p.command, p.exited = exec.Command(name, append(arguments, path)...), make(chan struct{})
	p.command.Stdout, p.command.Stderr, p.command.SysProcAttr = log, log, newProcessAttributes()
	if err := p.command.Start(); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	go func() {
		_ = p.command.Wait() // Close ends it with a signal.
		close(p.exited)
		cancel()
	}()
	defer cancel()
	for wait.Sleep(ctx, 20*time.Millisecond) {
		if conn, err := net.Dial("tcp", config.Address); err == nil {
			return conn.Close()
		}
	}
	p.Close()
	output, _ := os.ReadFile(log.Name()) // It only adds to the message.
	return fmt.Errorf("%s does not listen at %s: %s", name, config.Address, output)
}

func (p *program) ReadCounts() (Counts, error) { return p.readCounts() }

func (p *program) SetSilent(isSilent bool) error {
	if isSilent {
		return p.signalAll(syscall.SIGSTOP)
	}
	return p.signalAll(syscall.SIGCONT)
}

func (p *program) SetDelay(time.Duration) error {
	return errors.New("only a model can delay its responses")
}

func (p *program) Close() {
	_ = p.signalAll(syscall.SIGKILL) // It may have exited.
	<-p.exited
}

func (p *program) signalAll(signal syscall.Signal) error {
	return syscall.Kill(-p.command.Process.Pid, signal)
}
