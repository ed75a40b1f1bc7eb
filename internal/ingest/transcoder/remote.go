package transcoder

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"vaselka/internal/media/codec"
	"vaselka/internal/transport/wire"
)

// serviceName is the peer service that runs one job's ffmpeg for a node without spare CPU.
const serviceName = "transcode"

const (
	// The client sends a job as JSON, then the bytes of ffmpeg's input, and then its end.
	messageJob wire.MessageType = iota + 1
	messageInput
	messageInputEnd
	// The server sends an acceptance and the output packets. Its last message is an exit, with an error's text or none.
	messageAcceptance
	messageOutput
	messageExit
)

var connOptions = wire.Options{
	MaxMessageSize: maxHistorySize, MaxQueuedBytes: 2 * maxHistorySize, HeartbeatInterval: 100 * time.Millisecond, SilenceTimeout: 700 * time.Millisecond,
}

// RegisterService lets other nodes use the pool's spare capacity, until isDraining returns true.
func (p *Pool) RegisterService(server *wire.Server, isDraining func() bool) {
	server.Handle(serviceName, connOptions, func(conn *wire.Conn) {
		var text string
		if isDraining() {
			text = "the node is draining"
		} else if err := p.serveJob(conn); err != nil {
			text = err.Error()
		}
		_ = conn.Send(messageExit, []byte(text)) // The connection is closed next.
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
	return run(ctx, func(ctx context.Context, stdin io.Writer) {
		for message, err := conn.Receive(); err == nil && message.Type == messageInput && ctx.Err() == nil; message, err = conn.Receive() {
			_, _ = stdin.Write(message.Body) // The exit status reports a failure.
		}
	}, func(output packet) {
		var header codec.Encoder
		header.Count(output.pipe)
		header.Int(output.time)
		header.Bool(output.isConfiguration)
		_ = conn.Send(messageOutput, header.Buffer, output.data)
	})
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
	} else if work.IsHold && len(response.Body) == 0 {
		conn.Close() // A node of an earlier release would count the hold among the channel's transcoders.
	}
	return remoteProcess{conn, len(work.Rungs)}.run, nil
}

// remoteProcess is an accepted job. As an io.Writer it is ffmpeg's input, and keeps the written bytes.
type remoteProcess struct {
	conn      *wire.Conn
	rungCount int
}

func (r remoteProcess) Write(data []byte) (int, error) {
	return len(data), r.conn.Send(messageInput, data)
}

func (r remoteProcess) run(ctx context.Context, writeInput func(context.Context, io.Writer), handleOutput func(packet)) error {
	var input sync.WaitGroup
	defer input.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, r.conn.Close)
	input.Go(func() {
		writeInput(ctx, r)
		_ = r.conn.Send(messageInputEnd) // Receive reports a failure.
	})
	for {
		switch message, err := r.conn.Receive(); {
		case err != nil:
			// The error is not wrapped, because io.EOF would mean the end of the stream.
			return errors.New("the node that runs ffmpeg failed: " + err.Error())
		case message.Type == messageOutput:
			fields := codec.NewDecoder(message.Body)
			handleOutput(packet{pipe: fields.Count(firstRungPipe + r.rungCount - 1), time: fields.Int(), isConfiguration: fields.Bool(), data: fields.Rest()})
		case len(message.Body) > 0:
			return fmt.Errorf("%.300s", message.Body)
		default:
			return nil
		}
	}
}
