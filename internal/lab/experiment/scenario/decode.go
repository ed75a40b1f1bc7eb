package scenario

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"reflect"
	"slices"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"
)

// fieldLines maps the path of each field in a file, such as "audiences[0].viewers", to its line number.
type fieldLines map[string]int

// decodeDocument decodes the only YAML document of text into the struct that target points to. It walks the
// document itself because the library's errors name Go types instead of fields.
func decodeDocument(text []byte, target any) (fieldLines, error) {
	decoder := yaml.NewDecoder(bytes.NewReader(text))
	var document, next yaml.Node
	if err := decoder.Decode(&document); errors.Is(err, io.EOF) {
		return nil, errors.New("the file is empty")
	} else if err != nil {
		return nil, err
	}
	if err := decoder.Decode(&next); err == nil && next.Content[0].Tag != "!!null" {
		return nil, fmt.Errorf("line %d: the file has a second YAML document", next.Line)
	} else if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	lines := fieldLines{}
	return lines, lines.decodeNode(document.Content[0], reflect.ValueOf(target).Elem(), "")
}

func (l fieldLines) decodeNode(node *yaml.Node, target reflect.Value, path string) error {
	l[path] = node.Line
	if node.Kind == yaml.AliasNode {
		node = node.Alias
	}
	if _, decodesItself := target.Addr().Interface().(yaml.Unmarshaler); decodesItself {
		if err := node.Decode(target.Addr().Interface()); err != nil {
			return fmt.Errorf("line %d: %s: %w", node.Line, path, err)
		}
		return nil
	}
	switch kind := target.Kind(); {
	case kind == reflect.Pointer:
		target.Set(reflect.New(target.Type().Elem()))
		return l.decodeNode(node, target.Elem(), path)
	case kind == reflect.Struct && node.Kind == yaml.MappingNode:
		return l.decodeStruct(node, target, path)
	case kind == reflect.Slice && node.Kind == yaml.SequenceNode:
		return l.decodeSlice(node, target, path)
	}
	// The library would truncate 1.5 to 1, and would leave the default in place of a missing value.
	isMisread := node.Tag == "!!null" || node.Tag == "!!float" && (target.CanInt() || target.CanUint())
	if isMisread || node.Decode(target.Addr().Interface()) != nil {
		return fmt.Errorf("line %d: %s is %s, expected %s",
			node.Line, describePath(path), describeNode(node), describeType(target.Type()))
	}
	if target.Kind() == reflect.String && target.Type() != reflect.TypeFor[string]() {
		target.SetString(strings.ToLower(target.String())) // Named string types are enumerations.
	}
	return nil
}

func (l fieldLines) decodeStruct(node *yaml.Node, target reflect.Value, path string) error {
	keys := make([]string, target.NumField())
	for index := range keys {
		keys[index], _, _ = strings.Cut(target.Type().Field(index).Tag.Get("yaml"), ",")
	}
	for pair := range slices.Chunk(node.Content, 2) {
		key := strings.ToLower(pair[0].Value)
		fieldPath := strings.TrimPrefix(path+"."+key, ".")
		fieldIndex := slices.Index(keys, key)
		if fieldIndex < 0 || key == "" {
			return fmt.Errorf("line %d: unknown key %q in %s, expected one of %s",
				pair[0].Line, pair[0].Value, describePath(path), strings.Join(keys, ", "))
		}
		if firstLine, isDuplicate := l[fieldPath]; isDuplicate {
			return fmt.Errorf("line %d: %s is already set on line %d", pair[0].Line, fieldPath, firstLine)
		}
		if err := l.decodeNode(pair[1], target.Field(fieldIndex), fieldPath); err != nil {
			return err
		}
	}
	return nil
}

func (l fieldLines) decodeSlice(node *yaml.Node, target reflect.Value, path string) error {
	target.Set(reflect.MakeSlice(target.Type(), len(node.Content), len(node.Content)))
	for index, element := range node.Content {
		if err := l.decodeNode(element, target.Index(index), fmt.Sprintf("%s[%d]", path, index)); err != nil {
			return err
		}
	}
	return nil
}

func describePath(path string) string {
	if path == "" {
		return "the scenario"
	}
	return path
}

func describeNode(node *yaml.Node) string {
	if node.Kind == yaml.ScalarNode {
		return fmt.Sprintf("%q", node.Value)
	}
	flowNode := *node
	flowNode.Style = yaml.FlowStyle
	text, _ := yaml.Marshal(&flowNode) // A node that was parsed can be encoded.
	return strings.TrimSpace(string(text))
}

func describeType(valueType reflect.Type) string {
	if valueType == reflect.TypeFor[time.Duration]() {
		return "a duration with a unit, such as 30s"
	}
	switch valueType.Kind() {
	case reflect.Struct:
		return "a mapping of keys to values"
	case reflect.Map:
		return "a mapping of distinct names to numbers"
	case reflect.Slice:
		return "a list"
	case reflect.String:
		return "text"
	case reflect.Bool:
		return "true or false"
	case reflect.Float64:
		return "a number"
	default:
		return "a whole number"
	}
}
