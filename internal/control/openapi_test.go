package control

import (
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"

	"vaselka/internal/control/admin"
	"vaselka/internal/control/openapitest"
)

var loadValidator = sync.OnceValues(func() (*openapitest.Validator, error) { return openapitest.NewValidator("../../docs/openapi.yaml") })

// ServeHTTP validates each response that any test gets from a fixture.
func (f *fixture) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	response := httptest.NewRecorder()
	f.API.ServeHTTP(response, request)
	if validator, err := loadValidator(); assert.NoError(f.t, err) {
		assert.NoError(f.t, validator.ValidateResponse(request, response.Code, response.Body.Bytes()))
	}
	maps.Copy(writer.Header(), response.Header())
	writer.WriteHeader(response.Code)
	_, _ = response.Body.WriteTo(writer) // It fails only if the client has left.
}

type schema struct {
	Reference string `yaml:"$ref"`
	// Type is a name, or a list of a name and "null".
	Type                 any
	Properties           map[string]*schema
	Items                *schema
	AdditionalProperties *schema `yaml:"additionalProperties"`
}

type message struct {
	Content map[string]struct{ Schema *schema }
}

type operation struct {
	RequestBody message `yaml:"requestBody"`
	Responses   map[string]message
}

type pathItem struct {
	Get, Post, Put, Patch, Delete *operation
}

type specification struct {
	Paths      map[string]pathItem
	Webhooks   map[string]pathItem
	Components struct {
		Schemas   map[string]*schema
		Responses map[string]message
	}
}

// TestOpenAPIMatchesTheHandlers compares the operations, their status codes and every field of their messages.
func TestOpenAPIMatchesTheHandlers(t *testing.T) {
	data, err := os.ReadFile("../../docs/openapi.yaml")
	require.NoError(t, err)
	var document specification
	require.NoError(t, yaml.Unmarshal(data, &document))
	operations := make(map[string]*operation)
	for path, item := range document.Paths {
		operations["GET "+path], operations["POST "+path], operations["DELETE "+path] = item.Get, item.Post, item.Delete
		operations["PATCH "+path], operations["PUT "+path] = item.Patch, item.Put
	}
	maps.DeleteFunc(operations, func(_ string, operation *operation) bool { return operation == nil })

	for _, route := range new(API).listRoutes() {
		operation := operations[route.pattern]
		require.NotNil(t, operation, "%s is not documented", route.pattern)
		delete(operations, route.pattern)
		response, isListed := operation.Responses[strconv.Itoa(route.statusCode)]
		require.True(t, isListed, "%s does not document status %d", route.pattern, route.statusCode)
		if _, canBePending := markPending(reflect.Zero(route.responseType).Interface()); canBePending && route.changesEtcd() {
			assert.Contains(t, operation.Responses, "202", route.pattern)
		}
		document.checkMessage(t, route.pattern+" request", operation.RequestBody, route.requestType)
		document.checkMessage(t, route.pattern+" response", response, route.responseType)
	}
	assert.Empty(t, operations, "documented operations without a handler")
	document.checkMessage(t, "error", document.Components.Responses["Error"], reflect.TypeFor[admin.Error]())
	document.checkMessage(t, "webhook", document.Webhooks["broadcast"].Post.RequestBody, reflect.TypeFor[admin.Event]())
}

func (s specification) checkMessage(t *testing.T, location string, message message, goType reflect.Type) {
	if goType == reflect.TypeFor[noBody]() {
		assert.Empty(t, message.Content, location)
		return
	}
	s.checkSchema(t, location, message.Content["application/json"].Schema, goType)
}

func (s specification) checkSchema(t *testing.T, location string, schema *schema, goType reflect.Type) {
	if schema != nil && schema.Reference != "" {
		schema = s.Components.Schemas[path.Base(schema.Reference)]
	}
	require.NotNil(t, schema, "%s is not documented", location)
	if goType.Kind() == reflect.Pointer {
		goType = goType.Elem()
	}
	if goType == reflect.TypeFor[time.Time]() {
		goType = reflect.TypeFor[string]()
	}
	typeNames := map[reflect.Kind]string{
		reflect.String: "string", reflect.Bool: "boolean", reflect.Int: "integer", reflect.Int64: "integer", reflect.Uint32: "integer", reflect.Uint64: "integer", reflect.Float64: "number",
		reflect.Slice: "array", reflect.Map: "object", reflect.Struct: "object",
	}
	typeName := typeNames[goType.Kind()]
	assert.Contains(t, []any{typeName, []any{typeName, "null"}}, schema.Type, location)
	switch goType.Kind() {
	case reflect.Slice:
		s.checkSchema(t, location+"[]", schema.Items, goType.Elem())
	case reflect.Map:
		s.checkSchema(t, location+".*", schema.AdditionalProperties, goType.Elem())
	case reflect.Struct:
		fields := listJSONFields(goType)
		require.Equal(t, slices.Sorted(maps.Keys(fields)), slices.Sorted(maps.Keys(schema.Properties)), location)
		for name, fieldType := range fields {
			s.checkSchema(t, location+"."+name, schema.Properties[name], fieldType)
		}
	}
}

func listJSONFields(structType reflect.Type) map[string]reflect.Type {
	fields := make(map[string]reflect.Type)
	for _, field := range reflect.VisibleFields(structType) {
		switch name, option, _ := strings.Cut(field.Tag.Get("json"), ","); {
		case field.Anonymous || name == "-":
		case slices.Contains(strings.Split(option, ","), "string"):
			fields[name] = reflect.TypeFor[string]()
		default:
			fields[name] = field.Type
		}
	}
	return fields
}
