// Package config fills a command's flags from VASELKA_* variables and a YAML file, so that every setting is declared
// once, as a flag. The command line has the highest precedence and the file the lowest.
package config

import (
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"regexp"
	"strings"

	"github.com/spf13/pflag"
	"go.yaml.in/yaml/v3"
)

// VariablePrefix starts the name of every environment variable that sets a flag.
const VariablePrefix = "VASELKA_"

// FileFlagName is the flag that names the YAML file. A file cannot include another one.
const FileFlagName = "config"

// ApplyEnvironment sets each flag that is still unset from its variable in environment, which has the form of
// os.Environ. A variable for which isKnownFlag is false is an error: a misspelled one would silently have no effect.
func ApplyEnvironment(flags *pflag.FlagSet, environment []string, isKnownFlag func(name string) bool) error {
	for variable := range ListVariables(environment) {
		if !isKnownFlag(variable.FlagName) {
			return fmt.Errorf("unknown environment variable %s: no command has a flag --%s", variable.Name, variable.FlagName)
		}
		if flag := flags.Lookup(variable.FlagName); flag != nil && !flag.Changed {
			if err := flags.Set(variable.FlagName, variable.Value); err != nil {
				return fmt.Errorf("environment variable %s: %w", variable.Name, err)
			}
		}
	}
	return nil
}

// Variable is an environment variable that sets a flag.
type Variable struct{ Name, FlagName, Value string }

// ListVariables returns the variables of environment, which has the form of os.Environ, that set flags.
func ListVariables(environment []string) iter.Seq[Variable] {
	return func(yield func(Variable) bool) {
		for _, assignment := range environment {
			name, value, _ := strings.Cut(assignment, "=")
			suffix, hasPrefix := strings.CutPrefix(name, VariablePrefix)
			if hasPrefix && !serviceLinkPattern.MatchString(assignment) && !yield(Variable{name, normalizeName(suffix), value}) {
				return
			}
		}
	}
}

// serviceLinkPattern matches the variables that Kubernetes sets for each Service, whose name may start with "vaselka".
var serviceLinkPattern = regexp.MustCompile(
	`^\w+_((SERVICE_HOST|SERVICE_PORT(_\w+)?|PORT_\d+_(TCP|UDP|SCTP)(_PROTO|_PORT|_ADDR)?)=|PORT=(tcp|udp|sctp)://)`)

// ApplyFile sets each flag that is still unset from a YAML mapping whose keys are flag names.
func ApplyFile(flags *pflag.FlagSet, path string) error {
	mapping, err := readDocument(path)
	if mapping == nil {
		return err
	}
	if mapping.Kind != yaml.MappingNode {
		return fmt.Errorf("%s:%d: expected lines of the form \"key: value\"", path, mapping.Line)
	}
	lineByName := make(map[string]int)
	for index := 0; index < len(mapping.Content); index += 2 {
		key, value := mapping.Content[index], mapping.Content[index+1]
		name := normalizeName(key.Value)
		if line, isDuplicate := lineByName[name]; isDuplicate {
			return fmt.Errorf("%s:%d: key %q is already set on line %d", path, key.Line, key.Value, line)
		}
		lineByName[name] = key.Line
		if err := applyValue(flags, name, value); err != nil {
			return fmt.Errorf("%s:%d: key %q: %w", path, key.Line, key.Value, err)
		}
	}
	return nil
}

// readDocument returns nil for a file without content.
func readDocument(path string) (*yaml.Node, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	var document yaml.Node
	decoder := yaml.NewDecoder(file)
	switch err := decoder.Decode(&document); {
	case errors.Is(err, io.EOF):
		return nil, nil
	case err != nil:
		return nil, fmt.Errorf("%s: %w", path, err)
	case !errors.Is(decoder.Decode(new(yaml.Node)), io.EOF):
		return nil, fmt.Errorf("%s has more than one YAML document", path)
	}
	return document.Content[0], nil
}

func applyValue(flags *pflag.FlagSet, name string, value *yaml.Node) error {
	flag := flags.Lookup(name)
	if flag == nil || name == FileFlagName || name == "help" {
		return fmt.Errorf(`unknown key; "vaselka %s --help" lists the keys`, flags.Name())
	}
	if flag.Changed {
		return nil
	}
	items := []*yaml.Node{value}
	if _, isList := flag.Value.(pflag.SliceValue); isList && value.Kind == yaml.SequenceNode {
		items = value.Content
	}
	for _, item := range items {
		var text *string
		if err := item.Decode(&text); err != nil || text == nil {
			return fmt.Errorf("expected a value of type %s", flag.Value.Type())
		}
		if err := flags.Set(name, *text); err != nil {
			return err
		}
	}
	return nil
}

func normalizeName(name string) string { return strings.ToLower(strings.ReplaceAll(name, "_", "-")) }

// TrimList returns the items of a list flag without the white space around them, and omits empty ones.
func TrimList(items []string) (trimmed []string) {
	for _, item := range items {
		if item = strings.TrimSpace(item); item != "" {
			trimmed = append(trimmed, item)
		}
	}
	return trimmed
}
