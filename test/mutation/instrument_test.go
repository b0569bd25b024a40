//go:build integration

package mutation_test

import (
	"bytes"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// runtimeSource is added to each instrumented package. Mutant 2n forces condition n to false, and 2n+1 to true.
// Without MUTANT, the process appends to the file COVERAGE the mutants that would have changed its course.
const runtimeSource = `package %s

import (
	"fmt"
	"os"
	"strconv"
	"sync"
)

var (
	activeMutant, noActiveMutant = strconv.Atoi(os.Getenv("MUTANT"))
	coveredMutants               sync.Map
)

func mutateCondition(index int, value bool) bool {
	opposite := 2 * index
	if !value {
		opposite++
	}
	if noActiveMutant == nil {
		return value != (opposite == activeMutant)
	}
	if _, isCovered := coveredMutants.LoadOrStore(opposite, true); !isCovered {
		file, _ := os.OpenFile(os.Getenv("COVERAGE"), os.O_WRONLY|os.O_APPEND, 0)
		fmt.Fprintln(file, opposite)
		file.Close()
	}
	return value
}
`

// instrumentPackages wraps every condition of packages in mutateCondition, so that one build holds all mutants. It
// returns the changed files by path, and the names of the mutants.
func instrumentPackages(t *testing.T, root string, packages []string) (files map[string][]byte, names []string) {
	files = map[string][]byte{}
	for _, packagePath := range packages {
		paths, err := filepath.Glob(filepath.Join(root, packagePath, "*.go"))
		require.NoError(t, err)
		for _, path := range paths {
			isUnmutated := slices.Contains(unmutatedFiles, filepath.Base(packagePath)+"/"+filepath.Base(path))
			if !strings.HasSuffix(path, "_test.go") && !isUnmutated {
				files[path], names = instrumentFile(t, path, names)
			}
		}
		files[filepath.Join(root, packagePath, "mutation.go")] = fmt.Appendf(nil, runtimeSource, filepath.Base(packagePath))
	}
	return files, names
}

func instrumentFile(t *testing.T, path string, names []string) ([]byte, []string) {
	source, err := os.ReadFile(path)
	require.NoError(t, err)
	file, err := parser.ParseFile(token.NewFileSet(), path, source, 0)
	require.NoError(t, err)
	insertions := map[int]string{}
	for _, declaration := range file.Decls {
		function, isFunction := declaration.(*ast.FuncDecl)
		if !isFunction {
			continue
		}
		for _, condition := range listConditions(function) {
			insertions[int(condition.Pos()-file.FileStart)] += fmt.Sprintf("mutateCondition(%d, ", len(names)/2)
			insertions[int(condition.End()-file.FileStart)] += ")"
			name := fmt.Sprintf("%s.%s: %s", file.Name, getFunctionName(function), types.ExprString(condition))
			names = append(names, name+" -> false", name+" -> true")
		}
	}
	var instrumented bytes.Buffer
	copied := 0
	for _, offset := range slices.Sorted(maps.Keys(insertions)) {
		instrumented.Write(source[copied:offset])
		instrumented.WriteString(insertions[offset])
		copied = offset
	}
	return append(instrumented.Bytes(), source[copied:]...), names
}

// getFunctionName names the apply method of an event after the event.
func getFunctionName(function *ast.FuncDecl) string {
	if function.Name.Name == "apply" {
		return types.ExprString(function.Recv.List[0].Type)
	}
	return function.Name.Name
}

// listConditions returns, outermost first, every comparison and every operand of a branch or of a logical operator.
// It leaves out assertions, which no input can make fail.
func listConditions(function *ast.FuncDecl) (conditions []ast.Expr) {
	isBoolean := map[ast.Node]bool{}
	ast.Inspect(function, func(node ast.Node) bool {
		isCondition := isBoolean[node]
		switch node := node.(type) {
		case *ast.FuncDecl:
			return node.Name.Name != "assertInvariant"
		case *ast.CallExpr:
			if types.ExprString(node.Fun) == "assertInvariant" {
				return false
			}
		case *ast.IfStmt:
			isBoolean[node.Cond] = true
		case *ast.SwitchStmt:
			for _, clause := range node.Body.List {
				for _, expression := range clause.(*ast.CaseClause).List {
					isBoolean[expression] = node.Tag == nil
				}
			}
		case *ast.ParenExpr:
			isBoolean[node.X] = isCondition
			isCondition = false
		case *ast.BinaryExpr:
			isLogical := node.Op == token.LAND || node.Op == token.LOR
			isBoolean[node.X] = isLogical
			isBoolean[node.Y] = isLogical
			isCondition = node.Op.Precedence() == token.EQL.Precedence()
		}
		if isCondition {
			conditions = append(conditions, node.(ast.Expr))
		}
		return true
	})
	return conditions
}
