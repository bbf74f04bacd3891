package function

import (
	"cmp"
	"fmt"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strings"

	"github.com/readset/readset/internal/protocol/errorcode"
)

// Each route is a function of the kind HTTPAction, with a name such as "http:POST /orders" or, for a prefix, "http:GET /files/*".
// So deploys compare routes, and refuse a route that both languages define, as they do for other functions.

const (
	// RouteModule is the module of all routes.
	RouteModule = "http"
	// RoutePrefix precedes the path of each route in the URLs of a server.
	RoutePrefix       = "/http"
	maxRoutePathBytes = 200
)

var routeMethods = []string{http.MethodGet, http.MethodPost, http.MethodPut, http.MethodPatch, http.MethodDelete, http.MethodOptions}

var repeatedSlashPattern = regexp.MustCompile("//+")

// HTTPExchange is the request of an HTTPAction, and receives its response.
type HTTPExchange struct {
	Request     *http.Request // with an absolute URL; its Body has been read
	RequestBody []byte

	Status         int
	ResponseHeader http.Header
	ResponseBody   []byte
}

// GetSentPath returns the path of the request with the escapes that its sender wrote. URL.EscapedPath loses them if the path
// also has a character such as "|".
func (e *HTTPExchange) GetSentPath() string {
	return cmp.Or(e.Request.URL.RawPath, e.Request.URL.EscapedPath())
}

// listPathReadings returns the path after RoutePrefix in each form in which a handler may use it: with each escaped slash inside
// its segment, as a router reads it; decoded, as in URL.Path; and also without empty segments, as a file system reads that.
func (e *HTTPExchange) listPathReadings() ([]string, error) {
	decoded := strings.TrimPrefix(e.Request.URL.Path, RoutePrefix)
	if slices.ContainsFunc(strings.Split(decoded, "/"), func(segment string) bool { return segment == "." || segment == ".." }) {
		return nil, NewError(errorcode.InvalidRequest, `the path of a request to a route cannot have a segment "." or "..", even if it is escaped; got %.100q`, decoded)
	}
	segments := strings.Split(e.GetSentPath(), "/")
	for index, segment := range segments {
		segment, _ = url.PathUnescape(segment) // net/http has checked it
		segments[index] = strings.ReplaceAll(segment, "/", "%2F")
	}
	bySegment := strings.TrimPrefix(strings.Join(segments, "/"), RoutePrefix)
	return slices.Compact([]string{bySegment, decoded, repeatedSlashPattern.ReplaceAllString(decoded, "/")}), nil
}

// NewRouteName returns the name of the function for a method and a path, or for all paths that start with path.
func NewRouteName(method, path string, isPrefix bool) (string, error) {
	switch {
	case !slices.Contains(routeMethods, method):
		return "", fmt.Errorf("the method of a route must be one of %s, got %.20q", strings.Join(routeMethods, ", "), method)
	case !strings.HasPrefix(path, "/") || len(path) > maxRoutePathBytes || strings.ContainsAny(path, "*?#{}") || strings.Contains(path, "//"):
		return "", fmt.Errorf(`the path of a route must start with "/", and have at most %d bytes and none of "*?#{}" or "//", got %.200q`, maxRoutePathBytes, path)
	case isPrefix && !strings.HasSuffix(path, "/"):
		return "", fmt.Errorf(`the path prefix of a route must end with "/", got %q`, path)
	case isPrefix:
		path += "*"
	}
	return RouteModule + ":" + method + " " + path, nil
}

// FindRoute returns the name of the function for a request: the route with its path, or else with the longest prefix of it.
// It refuses a path that a handler could take for the path of another route, which may require an identity.
func FindRoute(program Program, exchange *HTTPExchange) (string, error) {
	paths, err := exchange.listPathReadings()
	if err != nil {
		return "", err
	}
	name, err := findRouteByPath(program, exchange.Request.Method, paths[0])
	if err != nil {
		return "", err
	}
	for _, path := range paths[1:] {
		otherName, err := findRouteByPath(program, exchange.Request.Method, path)
		if err != nil {
			return "", err
		}
		if otherName != name {
			return "", NewError(errorcode.InvalidRequest, "the path %.100q belongs to another route if its escaped slashes are decoded", paths[0])
		}
	}
	return name, nil
}

func findRouteByPath(program Program, method, path string) (string, error) {
	if method == http.MethodHead {
		method = http.MethodGet
	}
	candidates := []string{path}
	for end := min(len(path), maxRoutePathBytes); end > 0; end-- {
		if path[end-1] == '/' {
			candidates = append(candidates, path[:end]+"*")
		}
	}
	for _, candidate := range candidates {
		name := RouteModule + ":" + method + " " + candidate
		if _, err := program.FindFunction(name); err == nil || ToError(err).Code != errorcode.NotFound {
			return name, err
		}
	}
	return "", NewError(errorcode.NotFound, "the app has no route for %.20s %.100q", method, path)
}
