package typescript

import (
	"regexp"
	"slices"
)

// MayReadIndex reports whether a module of a result of Build quotes the name of an index, other than to declare it. It misses a name
// that is computed.
func MayReadIndex(encodedBundle []byte, name string) bool {
	decoded, err := decodeBundle(encodedBundle)
	if err != nil {
		return true
	}
	quoted := `["'\x60]` + regexp.QuoteMeta(name) + `["'\x60]`
	mention, declaration := regexp.MustCompile(quoted), regexp.MustCompile(`\.(?:index|aggregateIndex|geoIndex|searchIndex)\(\s*`+quoted)
	return slices.ContainsFunc(decoded.Modules, func(source bundledModule) bool {
		return len(mention.FindAllStringIndex(source.Code, -1)) > len(declaration.FindAllStringIndex(source.Code, -1))
	})
}
