package control

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"reflect"
	"strings"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"vaselka/internal/control/admin"
)

// decodeBody decodes one JSON value with no unknown field, after any byte order mark. An empty body gives the zero value.
func decodeBody[T any](request *http.Request) (value T, err error) {
	maxSize := int64(maxRequestSize)
	if _, isBackup := any(value).(admin.Backup); isBackup {
		maxSize = math.MaxInt64 // Only the scope admin reaches this, and each backup that a cluster has written must be accepted.
	}
	// encoding/json would replace invalid UTF-8 without an error.
	toUTF8 := transform.Chain(unicode.BOMOverride(transform.Nop), encoding.UTF8Validator)
	decoder := json.NewDecoder(transform.NewReader(http.MaxBytesReader(nil, request.Body, maxSize), toUTF8))
	decoder.DisallowUnknownFields()
	err = decoder.Decode(&value)
	if _, isTooLarge := errors.AsType[*http.MaxBytesError](err); isTooLarge {
		return value, newError(http.StatusRequestEntityTooLarge, "request body has more than %d bytes", maxSize)
	}
	if err != nil && !errors.Is(err, io.EOF) {
		return value, newError(http.StatusBadRequest, "request body: %s", describeDecodeError(err, reflect.TypeFor[T]()))
	}
	if _, err := decoder.Token(); !errors.Is(err, io.EOF) {
		return value, newError(http.StatusBadRequest, "request body has data after its JSON value")
	}
	return value, nil
}

// describeDecodeError restates an error of encoding/json without Go's type names, and adds what was expected.
func describeDecodeError(err error, bodyType reflect.Type) string {
	if mismatch, isMismatch := errors.AsType[*json.UnmarshalTypeError](err); isMismatch {
		return fmt.Sprintf("%s has a JSON %s, expected %s", cmp.Or(mismatch.Field, "the top level"), mismatch.Value, describeJSONType(mismatch.Type))
	}
	message := strings.TrimPrefix(err.Error(), "json: ")
	if !strings.HasPrefix(message, "unknown field") {
		return message
	}
	names := []string{}
	for field := range bodyType.Fields() {
		name, _, _ := strings.Cut(field.Tag.Get("json"), ",")
		names = append(names, name)
	}
	return fmt.Sprintf("%s; the top-level fields are %q", message, names)
}

func describeJSONType(goType reflect.Type) string {
	switch goType.Kind() {
	case reflect.String:
		return "a string"
	case reflect.Bool:
		return "true or false"
	case reflect.Float64:
		return "a number"
	case reflect.Slice:
		return "an array"
	case reflect.Map, reflect.Struct:
		return "an object"
	default:
		return "an integer"
	}
}
