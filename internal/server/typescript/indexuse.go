package typescript

import (
	"regexp"
)

// MayReadIndex reports whether a module of a result of Build quotes the name of an index, other than to declare it. It misses a name
// that is computed. It reports true for a name whose declaration it does not find, such as one that the bundler has escaped.
func MayReadIndex(encodedBundle []byte, name string) bool {
	decoded, err := decodeBundle(encodedBundle, func(string) bool { return true })
	if err != nil {
		return true
	}
	quoted := `["'\x60]` + regexp.QuoteMeta(name) + `["'\x60]`
	mention, declaration := regexp.MustCompile(quoted), regexp.MustCompile(`\.(?:index|aggregateIndex|geoIndex|searchIndex)\(\s*`+quoted)
	mentionCount, declarationCount := 0, 0
	for _, source := range decoded.Modules {
		mentionCount += len(mention.FindAllStringIndex(source.Code, -1))
		declarationCount += len(declaration.FindAllStringIndex(source.Code, -1))
	}
	return declarationCount == 0 || mentionCount > declarationCount
}
