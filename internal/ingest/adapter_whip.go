package ingest

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"image"
	"io"
	"net"
	"net/netip"
	"strconv"
	"sync/atomic"
	"time"

	"vaselka/internal/ingest/transcoder"
	"vaselka/internal/ingest/whip"
	"vaselka/internal/media"
	"vaselka/internal/origin/native"
)

// liveTimeout is the time without a frame or a committed part after which a host is no longer live.
const liveTimeout = 2 * time.Second

// whipCommit describes a session's newest committed part.
type whipCommit struct {
	broadcastID media.TimelineID
	time        time.Time
}

// whipSession is the resource of one WHIP host. It outlives the HTTP connection that created it.
type whipSession struct {
	*whip.Session
	host *host
	// id is secret, and so is audienceToken, with which routers tell the host its number of viewers.
	id, audienceToken string
	entityTag         atomic.Value
	// commit is nil until a part of the session is committed.
	commit atomic.Pointer[whipCommit]
	// pictureTime is when the newest picture arrived, and frameTime when the newest frame of any track did.
	pictureTime, frameTime atomic.Pointer[time.Time]
	// reportTime is when the host last requested a report.
	reportTime atomic.Pointer[time.Time]
	// captureTime is that of the newest picture, or zero. It belongs to the caller of ReadFrames.
	captureTime time.Time
	// ended is closed when the last frames are published. endCause is valid from then on.
	ended    chan struct{}
	endCause error
}

// whipReport is what a host's page shows, and how it learns why its session has ended.
type whipReport struct {
	// IsLive reports that the host's media is being committed.
	IsLive bool `json:"live"`
	// BroadcastID names the broadcast, once it has committed the host's media.
	BroadcastID string `json:"broadcast_id,omitempty"`
	// DelaySeconds is the age of the newest picture.
	DelaySeconds float64 `json:"delay_seconds"`
	IsDraining   bool    `json:"draining"`
	// IsStandby reports that the channel's other encoder is on the air.
	IsStandby     bool   `json:"standby,omitempty"`
	AudienceToken string `json:"audience_token"`
	Refusal       string `json:"refusal,omitempty"`
}

// startWHIPSession publishes a host's stream until the session or ctx ends. It returns the SDP answer.
func (s *Server) startWHIPSession(
	ctx context.Context, stream *adapterConn, presented credentials, offerText []byte, identity native.Identity, pictureSize image.Point,
) (*whipSession, string, *native.Refusal) {
	slot := s.sockets.add(stream.RemoteAddr(), func() { _ = stream.Close() })
	encoder, refusal := s.authenticate(ctx, client{slot: slot, lacksRequiredTLS: stream.client.lacksRequiredTLS}, presented)
	if refusal != nil {
		slot.release()
		return nil, "", refusal
	}
	accepted, answer, refusal := s.acceptWHIPOffer(ctx, slot, offerText)
	var releaseHold func()
	if refusal == nil {
		if releaseHold, refusal = s.holdWHIPCapacity(ctx, encoder.channel, pictureSize); refusal != nil {
			accepted.Close(refusal)
		}
	}
	if refusal != nil {
		slot.release()
		s.RecordRefusal(encoder.channel, refusal)
		return nil, "", refusal
	}
	session := &whipSession{Session: accepted, id: rand.Text(), audienceToken: rand.Text(), ended: make(chan struct{})}
	session.host = &host{
		encoder: encoder, protocol: "whip", source: session, interrupt: func() { session.Close(io.EOF) },
		getSendTime: session.getSendTime, identity: identity, releaseHold: releaseHold,
	}
	s.whipSessions.Store(session.id, session)
	go func() {
		defer slot.release()
		defer releaseHold()
		s.publishWHIPSession(ctx, session)
	}()
	return session, answer, nil
}

func (s *Server) acceptWHIPOffer(ctx context.Context, slot *socketSlot, offerText []byte) (*whip.Session, string, *native.Refusal) {
	if s.WHIP == nil || s.Transcoders == nil {
		return nil, "", native.NewRefusal(native.ReasonUnavailable, "node %q does not transcode, which WHIP requires", s.Self.Name)
	}
	offer, err := whip.ParseOffer(offerText)
	if err != nil {
		return nil, "", native.NewRefusal(native.ReasonInvalidInput, "%v", err)
	}
	config := whip.SessionConfig{Offer: offer, SilenceTimeout: adapterSilenceTimeout, ChargeBytes: slot.chargePacket}
	if config.Candidates, err = s.resolveCandidates(ctx); err != nil {
		return nil, "", native.GetRefusal(err)
	}
	session, answer, err := s.WHIP.Accept(ctx, config)
	if err != nil {
		return nil, "", native.GetRefusal(err)
	}
	return session, answer, nil
}

// holdWHIPCapacity lets a host that declares its pictureSize learn of a lack of capacity before it leaves another node.
func (s *Server) holdWHIPCapacity(ctx context.Context, channel string, pictureSize image.Point) (release func(), _ *native.Refusal) {
	if pictureSize.X == 0 || pictureSize.Y == 0 {
		return func() {}, nil
	}
	config := transcoder.Config{Pool: s.Transcoders, Channel: channel, Ladder: s.Channels.Cached(channel).Value.Settings.Ladder}
	release, err := transcoder.HoldCapacity(ctx, config, pictureSize.X, pictureSize.Y)
	if err != nil {
		return nil, native.NewRefusal(native.ReasonAtCapacity, "the stream cannot be transcoded: %v", err)
	}
	return release, nil
}

// resolveCandidates resolves the node's own name, because a candidate must be an IP address (RFC 8839 section 5.1).
func (s *Server) resolveCandidates(ctx context.Context) (candidates whip.Candidates, _ error) {
	// The node has checked both addresses.
	name, udpPort, _ := net.SplitHostPort(s.WHIPAddress)
	_, tcpPort, _ := net.SplitHostPort(s.Self.IngestAddress)
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout/2)
	defer cancel()
	addresses, err := net.DefaultResolver.LookupNetIP(ctx, "ip", name)
	if err != nil {
		return candidates, fmt.Errorf("--whip-address: %w", err)
	}
	for _, address := range addresses {
		candidates.UDP = append(candidates.UDP, joinAddress(address, udpPort))
		candidates.TCP = append(candidates.TCP, joinAddress(address, tcpPort))
	}
	return candidates, nil
}

func joinAddress(address netip.Addr, port string) netip.AddrPort {
	number, _ := strconv.ParseUint(port, 10, 16)
	return netip.AddrPortFrom(address.Unmap(), uint16(number))
}

// publishWHIPSession keeps the refusal that ends a session for a while, because DTLS cannot carry it to the host.
func (s *Server) publishWHIPSession(ctx context.Context, session *whipSession) {
	session.endCause = s.publishHost(ctx, session.host)
	// A page answers a timeout with a new broadcast. One whose own silence caused it must first ask for the old one again,
	// when its media returns: an operator may have ended that by then.
	refusal := s.describeAdapterError(session.host.encoder, session.endCause)
	if refusal != nil && (refusal.Reason != native.ReasonTimedOut || session.commit.Load() == nil) {
		id := session.id // The timer must not keep the session's buffers alive.
		s.whipRefusals.Store(id, refusal)
		time.AfterFunc(adapterSilenceTimeout, func() { s.whipRefusals.Delete(id) })
	}
	s.whipSessions.Delete(session.id)
	session.Close(io.EOF)
	close(session.ended)
}

func (s *whipSession) ReadFrames() ([]media.Frame, error) {
	frames, err := s.Session.ReadFrames()
	if errors.Is(err, io.EOF) && s.pictureTime.Load() == nil {
		return nil, net.ErrClosed // A page abandons a new session when its old one recovers, which is no invalid stream.
	}
	for _, frame := range frames {
		s.frameTime.Store(new(time.Now()))
		if frame.Track != media.AudioTrack {
			s.captureTime = frame.CaptureTime
			s.pictureTime.Store(new(time.Now()))
		}
	}
	return frames, err
}

// getSendTime attributes a long delay of the first keyframe to the uplink. The classifier would otherwise distrust its
// measured capture time, and date it too late.
func (s *whipSession) getSendTime() time.Time {
	if s.captureTime.IsZero() {
		return time.Now()
	}
	return s.captureTime.Add(min(time.Since(s.captureTime), media.MaxTimelySourceDelay))
}

// recordProgress is called periodically with the session's current publisher.
func (s *whipSession) recordProgress(publisher *native.Publisher) {
	if commitTime := publisher.Statistics().PartCommitTime; !commitTime.IsZero() {
		s.commit.Store(&whipCommit{publisher.GetIdentity().BroadcastID, commitTime})
	}
}

func (s *Server) buildWHIPReport(session *whipSession) whipReport {
	report := whipReport{IsDraining: s.getDrainContext().Err() != nil, AudienceToken: session.audienceToken, IsStandby: session.host.isStandby.Load()}
	if commit := session.commit.Load(); commit != nil {
		report.BroadcastID = commit.broadcastID.String()
		report.IsLive = time.Since(commit.time) < liveTimeout && time.Since(*session.frameTime.Load()) < liveTimeout
	}
	if pictureTime := session.pictureTime.Load(); pictureTime != nil {
		input := session.host.buildReport()
		report.DelaySeconds = input.SourceDelaySeconds + input.UplinkDelaySeconds + time.Since(*pictureTime).Seconds()
	}
	return report
}

// awaitsReportRequest reports whether a WHIP host sends media, but has recently lost the connection on which it polled its report.
func (s *Server) awaitsReportRequest() bool {
	for _, value := range s.whipSessions.Range {
		session := value.(*whipSession)
		reportTime, frameTime := session.reportTime.Load(), session.frameTime.Load()
		if reportTime != nil && frameTime != nil && time.Since(*frameTime) < liveTimeout &&
			time.Since(*reportTime) > liveTimeout && time.Since(*reportTime) < 2*adapterSilenceTimeout {
			return true
		}
	}
	return false
}

// ListAudienceTokens returns the channel of each WHIP host, keyed by its audience token.
func (s *Server) ListAudienceTokens() map[string]string {
	channels := map[string]string{}
	for _, value := range s.whipSessions.Range {
		session := value.(*whipSession)
		channels[session.audienceToken] = session.host.encoder.channel
	}
	return channels
}
