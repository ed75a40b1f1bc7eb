// Package estimator turns the timing of responses into an estimate of the link's throughput. Times are in seconds
// and rates in bit/s.
package estimator

// Sample is what a player observes of one part's response.
type Sample struct {
	RequestTime   float64
	FirstByteTime float64
	EndTime       float64
	// DueTime is when the first byte would have arrived on an idle link.
	DueTime float64
	// PathLag is the recent lateness of small responses, which a longer round trip explains.
	PathLag float64
	// PlaylistLag is the lateness that the link added to the newest playlist.
	PlaylistLag float64
	// Lag is EndTime minus the part's earliest possible arrival.
	Lag float64
	// PreviousEndTime is when the previous response ended.
	PreviousEndTime float64
	// FirstReadByteCount of ByteCount bytes arrived at FirstByteTime.
	ByteCount          float64
	FirstReadByteCount float64
	// DeclaredByteCount is the size at the rung's declared bitrate, or 0 on the lowest rung.
	DeclaredByteCount float64
	EndsSegment       bool
	// IsHinted reports that the part was requested before it was listed, so the server may have held the request.
	IsHinted bool
	// IsPartial reports that the response was abandoned at EndTime.
	IsPartial bool
}

// Estimator estimates throughput.
type Estimator interface {
	AddSample(sample *Sample)
	Throughput() float64
}
