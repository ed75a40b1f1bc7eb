//go:build linux

package roofline

import (
	"errors"
	"slices"
	"strings"
	"unsafe"

	"golang.org/x/net/http2/hpack"
	"golang.org/x/sys/unix"

	"vaselka/internal/lab/experiment/edgebench/mirror"
	"vaselka/internal/transport/prefetch"
)

// maxDescriptorCount exceeds the sockets of any trial.
const maxDescriptorCount = 1 << 16

// connection is one client. A stream ID of 0 means that no request is held; HTTP/1.1 requests have ID 1.
type connection struct {
	descriptor int
	// records is nil for cleartext.
	records                            *recordLayer
	hasPreface                         bool
	decoder                            *hpack.Decoder
	heldPlaylistStream, heldPartStream uint32
	// backlog is output that the kernel has not accepted.
	backlog []byte
}

type loop struct {
	config                         Config
	pollDescriptor, wakeDescriptor int
	tasks                          chan func()
	connections                    []*connection // It is indexed by file descriptor.
	waiters                        []*connection

	listing  *mirror.Listing
	playlist *response
	parts    map[string]*response

	input, plaintext, encryptedOutput []byte
	// paths maps header blocks to their paths. After its first request, every client sends the same blocks.
	paths map[string]string
	// decodedPath is set by the connections' HPACK decoders.
	decodedPath string
}

func newLoop(config Config) (*loop, error) {
	pollDescriptor, pollErr := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	wakeDescriptor, wakeErr := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	l := &loop{
		config: config, pollDescriptor: pollDescriptor, wakeDescriptor: wakeDescriptor, tasks: make(chan func(), 1024),
		connections: make([]*connection, maxDescriptorCount), parts: map[string]*response{}, paths: map[string]string{},
		input: make([]byte, 64<<10), plaintext: make([]byte, 64<<10),
	}
	return l, errors.Join(pollErr, wakeErr, l.watch(unix.EPOLL_CTL_ADD, wakeDescriptor, unix.EPOLLIN))
}

func (l *loop) watch(operation, descriptor int, events uint32) error {
	return unix.EpollCtl(l.pollDescriptor, operation, descriptor, &unix.EpollEvent{Events: events, Fd: int32(descriptor)})
}

func (l *loop) post(task func()) {
	l.tasks <- task
	_, _ = unix.Write(l.wakeDescriptor, []byte{1, 7: 0}) // It fails only if the loop has been woken already.
}

func (l *loop) run() {
	events := make([]unix.EpollEvent, 256)
	for {
		eventCount, _ := unix.EpollWait(l.pollDescriptor, events, -1) // An interruption returns -1.
		for _, event := range events[:max(0, eventCount)] {
			client := l.connections[event.Fd]
			switch {
			case event.Fd == int32(l.wakeDescriptor):
				_, _ = unix.Read(l.wakeDescriptor, l.input)
				for len(l.tasks) > 0 {
					(<-l.tasks)()
				}
			case client == nil:
			case event.Events&unix.EPOLLOUT != 0:
				backlog := client.backlog
				client.backlog = nil
				_ = l.watch(unix.EPOLL_CTL_MOD, client.descriptor, unix.EPOLLIN)
				l.send(client, backlog)
			default:
				l.receive(client)
			}
		}
	}
}

func (l *loop) add(client *connection) {
	l.connections[client.descriptor] = client
	if l.listing == nil || l.watch(unix.EPOLL_CTL_ADD, client.descriptor, unix.EPOLLIN) != nil {
		l.remove(client)
	}
}

func (l *loop) remove(client *connection) {
	if client.descriptor >= 0 {
		l.connections[client.descriptor] = nil
		_ = unix.Close(client.descriptor)
		client.descriptor = -1
	}
}

// receive assumes that a read returns whole requests, which holds for small writes on loopback.
func (l *loop) receive(client *connection) {
	size, errno := transfer(unix.SYS_RECVFROM, client.descriptor, l.input)
	if errno == unix.EAGAIN {
		return
	}
	input, isValid := l.input[:size], size > 0
	if isValid && client.records != nil {
		input, isValid = client.records.open(l.plaintext[:0], input)
	}
	switch {
	case !isValid:
		l.remove(client)
	case l.config.UsesHTTP2:
		l.parseFrames(client, input)
	default:
		l.parseRequest(client, input)
	}
}

func (l *loop) handleRequest(client *connection, streamID uint32, path string) {
	isWaiting := client.heldPlaylistStream != 0 || client.heldPartStream != 0
	switch {
	case path == l.listing.NextPath:
		client.heldPlaylistStream = streamID
	case path == l.listing.HintPath:
		client.heldPartStream = streamID
	case strings.HasPrefix(path, l.config.PlaylistPath):
		l.respond(client, l.playlist, streamID)
		return
	default:
		l.respond(client, l.parts[path], streamID)
		return
	}
	if !isWaiting {
		l.waiters = append(l.waiters, client)
	}
}

func (l *loop) publish(update *mirror.Update) {
	l.playlist = buildResponse(l.config.UsesHTTP2, "application/vnd.apple.mpegurl", update.Playlist)
	for path, body := range update.Parts {
		l.parts[path] = buildResponse(l.config.UsesHTTP2, "video/mp4", body)
	}
	var hinted, both *response
	if l.listing != nil {
		hinted = l.parts[l.listing.HintPath]
		both = joinResponses(l.playlist, hinted)
	}
	l.listing = update.Listing
	clear(l.paths)
	for path := range l.parts {
		if !slices.Contains(l.listing.PartPaths, path) {
			delete(l.parts, path)
		}
	}
	for index, client := range l.waiters {
		if index+2 < len(l.waiters) {
			prefetch.LoadValue(l.waiters[index+2])
			prefetch.LoadValue(l.waiters[index+1].records)
		}
		switch {
		case client.heldPartStream == 0:
			l.respond(client, l.playlist, client.heldPlaylistStream)
		case client.heldPlaylistStream == 0:
			l.respond(client, hinted, client.heldPartStream)
		default:
			l.respond(client, both, client.heldPlaylistStream, client.heldPartStream)
		}
		client.heldPlaylistStream, client.heldPartStream = 0, 0
	}
	l.waiters = l.waiters[:0]
}

func (l *loop) respond(client *connection, answer *response, streamIDs ...uint32) {
	if answer == nil {
		l.remove(client)
		return
	}
	answer.setStreamIDs(streamIDs)
	l.write(client, answer.data)
}

func (l *loop) write(client *connection, data []byte) {
	if client.records != nil {
		l.encryptedOutput = client.records.seal(l.encryptedOutput[:0], data)
		data = l.encryptedOutput
	}
	l.send(client, data)
}

func (l *loop) send(client *connection, data []byte) {
	if len(client.backlog) > 0 {
		client.backlog = append(client.backlog, data...)
		return
	}
	size, errno := transfer(unix.SYS_SENDTO, client.descriptor, data)
	if errno != 0 && errno != unix.EAGAIN {
		l.remove(client)
	} else if size < len(data) {
		client.backlog = slices.Clone(data[size:])
		_ = l.watch(unix.EPOLL_CTL_MOD, client.descriptor, unix.EPOLLOUT)
	}
}

// transfer calls sendto or recvfrom on a non-blocking socket, without involving the Go scheduler.
func transfer(call uintptr, descriptor int, buffer []byte) (int, unix.Errno) {
	size, _, errno := unix.RawSyscall6(call, uintptr(descriptor), uintptr(unsafe.Pointer(unsafe.SliceData(buffer))),
		uintptr(len(buffer)), unix.MSG_NOSIGNAL, 0, 0)
	return max(0, int(size)), errno
}
