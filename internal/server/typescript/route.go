package typescript

import (
	"encoding/json"
	"fmt"
	"net/url"
	"slices"
	"strings"

	"github.com/readset/readset/internal/server/function"
)

// addRoutes takes the result of listRoutes in the runtime, and declares a function for each route.
func (m *module) addRoutes(text []byte) error {
	var routes []struct {
		Method          string `json:"method"`
		Path            string `json:"path"`
		IsPrefix        bool   `json:"isPrefix"`
		AllowsAnonymous bool   `json:"allowsAnonymous"`
	}
	if err := json.Unmarshal(text, &routes); err != nil {
		return fmt.Errorf("module %q: %w", m.name, err)
	}
	if len(routes) > 0 && m.name != function.RouteModule {
		return fmt.Errorf("module %q has a router as its default export, but only the router of %s.ts is served", m.name, function.RouteModule)
	}
	for _, route := range routes {
		name, err := function.NewRouteName(route.Method, route.Path, route.IsPrefix)
		if err != nil {
			return fmt.Errorf("module %q: %w", m.name, err)
		}
		name = strings.TrimPrefix(name, m.name+":")
		if slices.ContainsFunc(m.functions, func(other declaration) bool { return other.Name == name }) {
			return fmt.Errorf("module %q: the route %s is declared twice", m.name, name)
		}
		m.functions = append(m.functions, declaration{
			Name: name, Kind: function.HTTPAction, Visibility: "public", Arguments: []byte(`{"type":"object","fields":[]}`),
			policy: function.ActionPolicy{AllowsAnonymous: route.AllowsAnonymous},
		})
	}
	return nil
}

// pathEscaper escapes the characters with which the URL parser of the runtime would see other segments than the router has.
var pathEscaper = strings.NewReplacer(`\`, "%5C", "#", "%23", " ", "%20")

func formatRequestURL(exchange *function.HTTPExchange) string {
	target := exchange.Request.URL
	text := (&url.URL{Scheme: target.Scheme, Host: target.Host}).String() + pathEscaper.Replace(exchange.GetSentPath())
	if target.ForceQuery || target.RawQuery != "" {
		text += "?" + target.RawQuery
	}
	return text
}

// callRouteHandler is callHandler for an HTTP action. It puts the response into the exchange, and returns null.
func (i *instance) callRouteHandler() ([]byte, error) {
	exchange := i.action.HTTP
	headers := append(listHeaderPairs(exchange.Request.Header), [2]string{"Host", exchange.Request.Host})
	text, _ := json.Marshal(messageHead{Method: exchange.Request.Method, URL: formatRequestURL(exchange), Headers: headers}) // cannot fail
	head, err := i.vm.ParseJSON(string(text))
	if err != nil {
		return nil, err
	}
	content, err := i.vm.NewArrayBuffer(string(exchange.RequestBody))
	if err != nil {
		return nil, err
	}
	result, err := i.awaitResult(i.callExport(i.actionRuntime, "serveRequest", i.handlers[i.function.index], i.actionContext, head, content))
	if err != nil {
		return nil, err
	}
	var response messageHead
	parts, _ := result.GetElements()
	if text, err = i.appendJSON(nil, parts[0], false); err != nil {
		return nil, err
	}
	if json.Unmarshal(text, &response) != nil || response.Status < 200 || response.Status > 999 {
		return nil, function.NewUsageError("the response of an HTTP action must have a status of at least 200")
	}
	exchange.Status, exchange.ResponseHeader = response.Status, response.getHeader()
	exchange.ResponseBody, err = i.readContent(parts[1], "response")
	return []byte("null"), err
}
