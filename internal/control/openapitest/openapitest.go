// Package openapitest validates the admin API's responses and webhooks against docs/openapi.yaml.
package openapitest

import (
	"bytes"
	"cmp"
	"fmt"
	"net/http"
	"os"
	"strconv"
	"strings"
	"sync"

	"github.com/santhosh-tekuri/jsonschema/v6"
	"go.yaml.in/yaml/v3"
)

const documentURL = "urn:vaselka:openapi"

// Validator is safe for concurrent use.
type Validator struct {
	// operations has a pattern for each documented operation.
	operations *http.ServeMux
	// schemaPointers holds, by pattern and then by status code or "default", the JSON pointer of a body's schema, or "" without a body.
	schemaPointers map[string]map[string]string

	mutex    sync.Mutex
	compiler *jsonschema.Compiler
}

// NewValidator reads the OpenAPI document at path.
func NewValidator(path string) (*Validator, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var document map[string]any
	if err := yaml.Unmarshal(data, &document); err != nil {
		return nil, err
	}
	v := &Validator{operations: http.NewServeMux(), schemaPointers: map[string]map[string]string{}, compiler: jsonschema.NewCompiler()}
	for path, item := range getObject(document, "paths") {
		for method := range item.(map[string]any) {
			if responses := getObject(getObject(item, method), "responses"); responses != nil {
				v.addOperation(method, path, responses)
			}
		}
	}
	v.compiler.AssertFormat()
	return v, v.compiler.AddResource(documentURL, document)
}

func getObject(parent any, name string) map[string]any {
	fields, _ := parent.(map[string]any)
	object, _ := fields[name].(map[string]any)
	return object
}

const schemaSuffix = "/content/application~1json/schema"

func (v *Validator) addOperation(method, path string, responses map[string]any) {
	pattern := strings.ToUpper(method) + " " + path
	v.operations.Handle(pattern, http.NotFoundHandler())
	v.schemaPointers[pattern] = map[string]string{}
	for status := range responses {
		switch response := getObject(responses, status); {
		case response["$ref"] != nil:
			v.schemaPointers[pattern][status] = fmt.Sprint(response["$ref"], schemaSuffix)
		case response["content"] != nil:
			v.schemaPointers[pattern][status] = fmt.Sprintf("#/paths/%s/%s/responses/%s%s", strings.ReplaceAll(path, "/", "~1"), method, status, schemaSuffix)
		default:
			v.schemaPointers[pattern][status] = ""
		}
	}
}

// ValidateResponse checks that a status below 400 is documented, and that body is valid. A request of no operation must get an error.
func (v *Validator) ValidateResponse(request *http.Request, statusCode int, body []byte) error {
	_, pattern := v.operations.Handler(request)
	pointer, isListed := v.schemaPointers[pattern][strconv.Itoa(statusCode)]
	var err error
	switch {
	case statusCode >= http.StatusBadRequest:
		err = v.validateBody(cmp.Or(pointer, "#/components/schemas/Error"), body)
	case pattern == "" && strings.HasSuffix(request.URL.Path, "//"): // ServeMux matches no ID that is a slash.
	case !isListed:
		err = fmt.Errorf("operation %q does not list that status", pattern)
	case pointer != "":
		err = v.validateBody(pointer, body)
	case len(body) > 0:
		err = fmt.Errorf("body has %d bytes, expected none", len(body))
	}
	if err != nil {
		return fmt.Errorf("the response %d to %s %s violates the OpenAPI document: %w", statusCode, request.Method, request.URL.Path, err)
	}
	return nil
}

// ValidateWebhook checks the body of an event.
func (v *Validator) ValidateWebhook(body []byte) error {
	return v.validateBody("#/webhooks/broadcast/post/requestBody"+schemaSuffix, body)
}

func (v *Validator) validateBody(pointer string, body []byte) error {
	v.mutex.Lock()
	schema, err := v.compiler.Compile(documentURL + pointer)
	v.mutex.Unlock()
	if err != nil {
		return err
	}
	value, err := jsonschema.UnmarshalJSON(bytes.NewReader(body))
	if err != nil {
		return err
	}
	return schema.Validate(value)
}
