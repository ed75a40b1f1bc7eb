package transcoder

import (
	"cmp"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"vaselka/internal/media"
	"vaselka/internal/transport/wire"
)

// serviceName is the peer service that runs one job's pipeline for a node without spare CPU.
const serviceName = "transcode"

const (
	// The client sends a job as JSON, then commands, and then their end.
	messageJob wire.MessageType = iota + 1
	messageCommand
	messageCommandsEnd
	// The server sends an acceptance and results. Its last message is an exit, with an error's text or none.
	messageAcceptance
	messageResult
	messageExit
	// messageUndecodable is the exit with errUndecodable.
	messageUndecodable
)

var connOptions = wire.Options{
	MaxMessageSize: maxReplaySize, MaxQueuedBytes: 2 * maxReplaySize, HeartbeatInterval: 100 * time.Millisecond, SilenceTimeout: 700 * time.Millisecond,
}

// RegisterService lets other nodes use the pool's spare capacity, until isDraining returns true.
func (p *Pool) RegisterService(server *wire.Server, isDraining func() bool) {
	server.Handle(serviceName, connOptions, func(conn *wire.Conn) {
		exitType, text := messageExit, ""
		if isDraining() {
			text = "the node is draining"
		} else if err := p.serveJob(conn); errors.Is(err, errUndecodable) {
			exitType = messageUndecodable
		} else if err != nil {
			text = err.Error()
		}
		_ = conn.Send(exitType, []byte(text)) // The connection is closed next.
	})
}

func (p *Pool) serveJob(conn *wire.Conn) error {
	var work job
	if request, err := conn.Receive(); err != nil {
		return err
	} else if err := cmp.Or(json.Unmarshal(request.Body, &work), work.validate()); err != nil {
		return err
	}
	if work.IsHold {
		return p.serveHold(conn, &work)
	}
	reserved := &reservation{channel: work.Channel}
	defer p.release(reserved)
	run, err := p.newLocalRunner(&work, reserved)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(context.Background())
	go func() {
		<-conn.Done()
		cancel()
	}()
	// A failure to send or receive closes the connection, which kills ffmpeg.
	_ = conn.Send(messageAcceptance)
	commands := make(chan *command)
	go receiveCommands(ctx, conn, commands)
	return run(ctx, commands, func(output *result) { _ = sendMessage(conn, messageResult, output, output.payloads...) })
}

func receiveCommands(ctx context.Context, conn *wire.Conn, commands chan<- *command) {
	defer close(commands)
	for message, err := conn.Receive(); err == nil && message.Type == messageCommand; message, err = conn.Receive() {
		next := new(command)
		payloads, err := decodeMessage(message.Body, next)
		if err != nil {
			conn.Close()
			return
		}
		next.data = slices.Concat(payloads...)
		select {
		case commands <- next:
		case <-ctx.Done():
		}
	}
}

// sendMessage sends header as JSON, and then the payloads. Each follows its size.
func sendMessage(conn *wire.Conn, messageType wire.MessageType, header any, payloads ...[]byte) error {
	text, err := json.Marshal(header)
	var chunks [][]byte
	for _, chunk := range append([][]byte{text}, payloads...) {
		chunks = append(chunks, binary.AppendUvarint(nil, uint64(len(chunk))), chunk)
	}
	return cmp.Or(err, conn.Send(messageType, chunks...))
}

func decodeMessage(body []byte, header any) (payloads [][]byte, _ error) {
	for len(body) > 0 && len(payloads) <= media.MaxRungCount {
		size, prefixSize := binary.Uvarint(body)
		if prefixSize <= 0 || size > uint64(len(body)-prefixSize) {
			break
		}
		payloads, body = append(payloads, body[prefixSize:][:size:size]), body[prefixSize:][size:]
	}
	if len(payloads) == 0 || len(body) > 0 {
		return nil, fmt.Errorf("a message of the service %q is malformed after %d payloads", serviceName, len(payloads))
	}
	return payloads[1:], json.Unmarshal(payloads[0], header)
}

// newRemoteRunner reserves capacity on the node at address, until its runner has returned.
func (p *Pool) newRemoteRunner(ctx context.Context, work *job, address string) (runner, error) {
	ctx, cancel := context.WithTimeout(ctx, connOptions.SilenceTimeout)
	defer cancel()
	conn, err := p.PeerDialer.Dial(ctx, address, serviceName, connOptions)
	if err != nil {
		return nil, err
	}
	request, _ := json.Marshal(work) // A valid job has only finite numbers.
	_ = conn.Send(messageJob, request)
	if response, err := conn.Receive(); err != nil || response.Type != messageAcceptance {
		conn.Close()
		return nil, cmp.Or(err, fmt.Errorf("%.300s", response.Body))
	}
	return remotePipeline{conn}.run, nil
}

// remotePipeline is an accepted job.
type remotePipeline struct{ conn *wire.Conn }

func (r remotePipeline) run(ctx context.Context, commands <-chan *command, handleResult func(*result)) error {
	var sender sync.WaitGroup
	defer sender.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, r.conn.Close)
	sender.Go(func() { r.sendCommands(ctx, commands) })
	for {
		switch message, err := r.conn.Receive(); {
		case err != nil:
			// The error is not wrapped, because io.EOF would mean the end of the stream.
			return errors.New("the node that runs ffmpeg failed: " + err.Error())
		case message.Type == messageResult:
			output := new(result)
			if output.payloads, err = decodeMessage(message.Body, output); err != nil {
				return err
			}
			handleResult(output)
		case message.Type == messageUndecodable:
			return errUndecodable
		case len(message.Body) > 0:
			return fmt.Errorf("%.300s", message.Body)
		default:
			return nil
		}
	}
}

// sendCommands leaves a failure to Receive.
func (r remotePipeline) sendCommands(ctx context.Context, commands <-chan *command) {
	for {
		select {
		case next, isOpen := <-commands:
			if !isOpen {
				_ = r.conn.Send(messageCommandsEnd)
				return
			}
			_ = sendMessage(r.conn, messageCommand, next, next.data)
		case <-ctx.Done():
			return
		}
	}
}
