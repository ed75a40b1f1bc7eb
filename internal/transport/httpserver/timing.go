package httpserver

import (
	"strconv"
	"time"
)

// timingFieldName names the field that tells a player when the answer to its bounded request was sent, so that it
// can tell a late server from a queue on its link. Only differences between values have a meaning.
const timingFieldName = "Server-Timing"

// timingEpoch is the Unix epoch on the monotonic clock. The values of the edges behind one CDN therefore agree as well as
// their wall clocks did when they started.
var timingEpoch = func() time.Time {
	now := time.Now()
	return now.Add(-time.Duration(now.UnixNano()))
}()

func formatTimingValue(milliseconds int64) string {
	return "sent;dur=" + strconv.FormatInt(milliseconds, 10)
}

// timingField caches the field's encodings for the current millisecond.
type timingField struct {
	milliseconds           int64
	http1Field, http2Field []byte
}

func (f *timingField) update() *timingField {
	if milliseconds := time.Since(timingEpoch).Milliseconds(); milliseconds != f.milliseconds || f.http1Field == nil {
		value := formatTimingValue(milliseconds)
		f.milliseconds, f.http1Field = milliseconds, appendHTTP1Field(f.http1Field[:0], Field{timingFieldName, value})
		f.http2Field = appendShortString(append(f.http2Field[:0], http2TimingName...), value)
	}
	return f
}
