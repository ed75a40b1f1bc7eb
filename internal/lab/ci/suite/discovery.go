package suite

import (
	"bytes"
	"encoding/json"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"
)

// testPackage has fields of `go list -json`.
type testPackage struct {
	ImportPath, Dir           string
	TestGoFiles, XTestGoFiles []string
	TestImports, XTestImports []string
}

// getPath returns the package's directory relative to the module's root.
func (p testPackage) getPath() string {
	_, path, _ := strings.Cut(p.ImportPath, "/")
	return path
}

// listTestPackages returns the packages that match pattern and have tests.
func listTestPackages(root, tags, pattern string) (packages []testPackage, err error) {
	var errorOutput bytes.Buffer
	command := exec.Command("go", "list", "-tags", tags, "-json=ImportPath,Dir,TestGoFiles,XTestGoFiles,TestImports,XTestImports", pattern)
	command.Dir, command.Stderr = root, &errorOutput
	output, err := command.Output()
	if err != nil {
		return nil, fmt.Errorf("%s: %w: %s", command, err, &errorOutput)
	}
	for decoder := json.NewDecoder(bytes.NewReader(output)); decoder.More(); {
		var listed testPackage
		if err := decoder.Decode(&listed); err != nil {
			return nil, err
		}
		if len(listed.TestGoFiles)+len(listed.XTestGoFiles) > 0 {
			packages = append(packages, listed)
		}
	}
	return packages, nil
}

// endToEndTest is a top-level test function below e2e/.
type endToEndTest struct {
	area, name string
	isExtended bool
	coreCount  int
}

func listEndToEndTests(root string) (tests []endToEndTest, err error) {
	packages, err := listTestPackages(root, "e2e", "./e2e/...")
	if err != nil {
		return nil, err
	}
	for _, listed := range packages {
		for _, name := range slices.Concat(listed.TestGoFiles, listed.XTestGoFiles) {
			fileTests, err := parseTestFile(filepath.Join(listed.Dir, name), strings.TrimPrefix(listed.getPath(), "e2e/"))
			if err != nil {
				return nil, err
			}
			tests = append(tests, fileTests...)
		}
	}
	return tests, nil
}

// parseTestFile returns the tests of a file. It rejects a directive that would have no effect.
func parseTestFile(path, area string) (tests []endToEndTest, err error) {
	fileSet := token.NewFileSet()
	file, err := parser.ParseFile(fileSet, path, nil, parser.ParseComments|parser.SkipObjectResolution)
	if err != nil {
		return nil, err
	}
	indexByComment := map[*ast.CommentGroup]int{}
	for _, declaration := range file.Decls {
		function, isFunction := declaration.(*ast.FuncDecl)
		if !isFunction || function.Recv != nil || !isTestName(function.Name.Name) {
			continue
		}
		name := function.Name.Name
		indexByComment[function.Doc] = len(tests)
		tests = append(tests, endToEndTest{area: area, name: name, isExtended: strings.HasPrefix(name, "TestKnownIssue"), coreCount: defaultCoreCount})
	}
	for _, group := range file.Comments {
		for _, comment := range group.List {
			if !strings.HasPrefix(strings.TrimLeft(comment.Text, "/ "), "ci:") {
				continue
			}
			index, isOnTest := indexByComment[group]
			if !isOnTest || !tests[index].applyDirective(comment.Text) {
				return nil, fmt.Errorf("%s: directive %q, expected `//ci:extended REASON` or `//ci:cores COUNT` in the doc comment of a test",
					fileSet.Position(comment.Pos()), comment.Text)
			}
		}
	}
	return tests, nil
}

// isTestName returns whether `go test` runs a function of that name without -bench.
func isTestName(name string) bool {
	return strings.HasPrefix(name, "Test") && name != "TestMain" || strings.HasPrefix(name, "Fuzz")
}

func (t *endToEndTest) applyDirective(text string) (isValid bool) {
	switch name, argument, _ := strings.Cut(text, " "); name {
	case "//ci:extended":
		t.isExtended = true
		return argument != ""
	case "//ci:cores":
		var err error
		t.coreCount, err = strconv.Atoi(argument)
		return err == nil && t.coreCount > 0
	}
	return false
}

var scenarioCoresPattern = regexp.MustCompile(`(?m)^# ci:cores ([1-9][0-9]{0,2})$`)

// readScenario returns a scenario's duration, and the cores that its comment `# ci:cores COUNT` asks for.
func readScenario(path string) (duration time.Duration, coreCount int, err error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return 0, 0, err
	}
	var scenario struct{ Duration time.Duration }
	if err := yaml.Unmarshal(data, &scenario); err != nil {
		return 0, 0, fmt.Errorf("%s: %w", path, err)
	}
	coreCount = scenarioCoreCount
	if match := scenarioCoresPattern.FindSubmatch(data); match != nil {
		coreCount, err = strconv.Atoi(string(match[1]))
	}
	return scenario.Duration, coreCount, err
}
