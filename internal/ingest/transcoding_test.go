package ingest

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/assert"

	"vaselka/internal/cluster/status"
	"vaselka/internal/ingest/transcoder"
)

func TestReportTellsFaultsOfTheStreamFromThoseOfTheTranscoder(t *testing.T) {
	source := transcodedSource{host: new(host)}

	_, sizeError := transcoder.HoldCapacity(t.Context(), transcoder.Config{}, 4032, 3024)
	source.recordPassThrough(transcodingError{sizeError})
	assert.Contains(t, source.report.Problem, "4032x3024")
	assert.True(t, source.report.IsFormatUnsupported)

	source.recordPassThrough(transcodingError{errors.New("no spare CPU")})
	assert.Equal(t, status.Ingest{Problem: "the stream is passed through: no spare CPU"}, source.report)
}
