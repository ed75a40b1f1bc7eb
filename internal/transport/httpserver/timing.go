package httpserver

import (
	"net/http"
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
	http1Field, http2Value []byte
}

func (f *timingField) update() *timingField {
	if milliseconds := time.Since(timingEpoch).Milliseconds(); milliseconds != f.milliseconds || f.http1Field == nil {
		value := formatTimingValue(milliseconds)
		f.milliseconds, f.http1Field = milliseconds, appendHTTP1Field(f.http1Field[:0], Field{timingFieldName, value})
		f.http2Value = appendHuffmanString(f.http2Value[:0], value)
	}
	return f
}

// dateField caches the encodings of Date for the current second.
type dateField struct {
	second                            int64
	http1Field, http2Field, insertion []byte
}

func (f *dateField) update(now time.Time) {
	field := Field{"Date", now.UTC().Format(http.TimeFormat)}
	*f = dateField{now.Unix(), appendHTTP1Field(nil, field), encodeHTTP2Fields(field), encodeInsertion(field)}
}
