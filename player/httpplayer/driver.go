package httpplayer

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"time"

	"vaselka/player"
)

// driver is the side of a Player that its player calls, with the mutex held.
type driver Player

type connection struct {
	// ctx ends with the connection, and ends its requests.
	ctx    context.Context
	cancel func()
	// client is nil during the handshakes.
	client *http.ClientConn
}

func (d *driver) Connect(id player.ConnectionID, server string) {
	opened := &connection{}
	opened.ctx, opened.cancel = context.WithCancel(context.Background())
	d.connections[id] = opened
	d.tasks.Go(func() {
		err := d.runConnection(id, opened, server)
		d.report(opened.ctx, func(now time.Duration) {
			d.reportError(fmt.Errorf("connection to %s: %w", server, err))
			d.Close(id)
			d.player.HandleDisconnected(now, id)
		})
	})
}

// runConnection returns the reason for which the connection failed or ended.
func (d *driver) runConnection(id player.ConnectionID, opened *connection, server string) error {
	scheme, address, _ := strings.Cut(server, "://")
	client, err := d.transport.NewClientConn(opened.ctx, scheme, address)
	if err != nil {
		return err
	}
	defer client.Close()
	ctx, fail := context.WithCancelCause(opened.ctx)
	defer fail(nil)
	client.SetStateHook(func(client *http.ClientConn) {
		if err := client.Err(); err != nil {
			fail(err)
		}
	})
	d.report(ctx, func(now time.Duration) {
		opened.client = client
		d.player.HandleConnected(now, id)
	})
	<-ctx.Done()
	return context.Cause(ctx)
}

// report passes an event to the player, unless that has closed the connection or cancelled the request of ctx.
func (d *driver) report(ctx context.Context, handle func(now time.Duration)) {
	(*Player)(d).handleEvent(func(now time.Duration) {
		if ctx.Err() == nil {
			handle(now)
		}
	})
}

func (d *driver) Close(id player.ConnectionID) {
	d.connections[id].cancel()
	delete(d.connections, id)
}

func (d *driver) Send(request player.Request) {
	opened := d.connections[request.Connection]
	ctx, cancel := context.WithCancel(opened.ctx)
	d.cancels[request.ID] = cancel
	url := request.Source.Server + d.access.formatPath(request)
	d.tasks.Go(func() {
		defer cancel()
		if err := d.download(ctx, opened.client, request, url); err != nil {
			d.report(ctx, func(now time.Duration) {
				d.reportError(fmt.Errorf("request to %s: %w", request.Source.Server, err))
				d.player.HandleFailure(now, request.ID)
			})
		}
		d.mutex.Lock()
		defer d.mutex.Unlock()
		delete(d.cancels, request.ID)
	})
}

func (d *driver) Cancel(id player.RequestID) {
	if cancel := d.cancels[id]; cancel != nil {
		cancel()
	}
	delete(d.bodies, id)
}

func (d *driver) Decode(media player.Media) {
	if d.config.OnMedia != nil {
		d.config.OnMedia(media, d.bodies[media.Request])
	}
	delete(d.bodies, media.Request)
}

func (d *driver) ReportInterval(interval player.Interval) { callIfSet(d.config.OnInterval, interval) }
func (d *driver) ReportCue(cue player.Cue)                { callIfSet(d.config.OnCue, cue) }
func (d *driver) reportError(err error)                   { callIfSet(d.config.OnError, err) }

func callIfSet[T any](callback func(T), value T) {
	if callback != nil {
		callback(value)
	}
}
