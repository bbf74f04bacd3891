package typescript

import (
	"net/http"
	"strings"

	"golang.org/x/net/http/httpguts"
	"golang.org/x/text/encoding/charmap"
)

// messageHead is a RequestHead or a ResponseHead of runtime/action/host.ts. Each character of a header's value is one byte.
type messageHead struct {
	Method       string      `json:"method,omitempty"`
	URL          string      `json:"url,omitempty"`
	Status       int         `json:"status,omitempty"`
	StatusText   string      `json:"statusText"`
	Headers      [][2]string `json:"headers"`
	IsRedirected bool        `json:"redirected,omitempty"`
}

func (h *messageHead) getHeader() http.Header {
	header := http.Header{}
	for _, pair := range h.Headers {
		value, _ := charmap.ISO8859_1.NewEncoder().String(pair[1]) // the class Headers has refused other characters
		header.Add(pair[0], value)
	}
	return header
}

// listHeaderPairs omits a name that the class Headers would refuse. net/http accepts spaces in the names of a response.
func listHeaderPairs(header http.Header) [][2]string {
	pairs := [][2]string{}
	for name, values := range header {
		name = strings.TrimRight(name, " ")
		if !httpguts.ValidHeaderFieldName(name) {
			continue
		}
		for _, value := range values {
			text, _ := charmap.ISO8859_1.NewDecoder().String(value) // every byte is a character
			pairs = append(pairs, [2]string{name, text})
		}
	}
	return pairs
}
