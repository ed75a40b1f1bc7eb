package ingest

import (
	"bufio"
	"cmp"
	"fmt"
	"io"
	"net/http"
	"strings"

	"vaselka/internal/origin/native"
)

// httpResponse is a response that the node sends, so its body needs no closing.
type httpResponse http.Response

func buildResponse(statusCode int, body string, header http.Header) *httpResponse {
	return &httpResponse{
		StatusCode: statusCode, ProtoMajor: 1, ProtoMinor: 1, Header: header,
		Body: io.NopCloser(strings.NewReader(body)), ContentLength: int64(len(body)),
	}
}

func buildTextResponse(statusCode int, line string) *httpResponse {
	return buildResponse(statusCode, line+"\n", http.Header{"Content-Type": {"text/plain; charset=utf-8"}})
}

func buildRefusalResponse(refusal *native.Refusal) *httpResponse {
	response := buildTextResponse(statusCodes[refusal.Reason], refusal.Error())
	// ffmpeg prints the reason phrase of a response, and never its body.
	response.Status = strings.Trim(fmt.Sprintf("%+q", refusal.Error()), `"`)
	return response
}

// writeResponse makes one write of it, where Response.Write would send a packet for each header field.
func writeResponse(stream io.Writer, response *httpResponse) error {
	writer := bufio.NewWriter(stream)
	return cmp.Or((*http.Response)(response).Write(writer), writer.Flush())
}

func sendContinue(stream io.Writer, request *http.Request) {
	if strings.EqualFold(request.Header.Get("Expect"), "100-continue") {
		_, _ = io.WriteString(stream, "HTTP/1.1 100 Continue\r\n\r\n") // The next read reports a closed socket.
	}
}
