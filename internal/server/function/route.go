package function

import (
	"fmt"
	"net/http"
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

// HTTPExchange is the request of an HTTPAction, and receives its response.
type HTTPExchange struct {
	Request     *http.Request // with an absolute URL; its Body has been read
	RequestBody []byte

	Status         int
	ResponseHeader http.Header
	ResponseBody   []byte
}

// GetRoutePath returns the path of the request after RoutePrefix.
func (e *HTTPExchange) GetRoutePath() string {
	return strings.TrimPrefix(e.Request.URL.Path, RoutePrefix)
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
func FindRoute(program Program, method, path string) (string, error) {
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
