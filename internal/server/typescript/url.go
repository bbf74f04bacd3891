package typescript

import (
	"cmp"
	"encoding/json"
	neturl "net/url"
	"regexp"
	"strings"
	"unicode/utf8"

	"github.com/nlnwa/whatwg-url/url"
	"golang.org/x/net/idna"

	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/typescript/quickjs"
)

// These bound the time of one call, since Go cannot be interrupted at the time limit of a run.
const (
	maxURLBytes = 1 << 20
	// maxAuthorityBytes covers the credentials, the host and the port, for which the library takes quadratic time.
	maxAuthorityBytes = 4 << 10
)

// authorityPattern captures the authority of a URL from which tabs and line breaks are removed.
var authorityPattern = regexp.MustCompile(`^(?i)[\x00-\x20]*(?:(?:https?|wss?|ftp):|(?:[a-z][-+.a-z\d]*:)?[/\\]{2})[/\\]*([^/?#]*)`)

var lineBreakRemover = strings.NewReplacer("\t", "", "\n", "", "\r", "")

var urlSetters = map[string]func(*url.Url, string){
	"protocol": (*url.Url).SetProtocol, "username": (*url.Url).SetUsername, "password": (*url.Url).SetPassword,
	"host": (*url.Url).SetHost, "hostname": (*url.Url).SetHostname, "port": (*url.Url).SetPort,
	"pathname": (*url.Url).SetPathname, "search": (*url.Url).SetSearch, "hash": (*url.Url).SetHash,
}

var domainProfile = idna.New(idna.MapForLookup(), idna.BidiRule(), idna.StrictDomainName(false), idna.CheckHyphens(false))

// newURLParser corrects the library, which refuses an international domain that has punctuation such as "_".
// The parser converts such a domain itself, and shows the library an ASCII domain instead.
func newURLParser() url.Parser {
	var converted string
	return url.NewParser(
		url.WithPreParseHostFunc(func(parsed *url.Url, host string) string {
			converted = ""
			decoded, _ := neturl.PathUnescape(host) // empty after a malformed escape, which the library refuses
			domain, err := domainProfile.ToASCII(decoded)
			if err != nil || !parsed.IsSpecialScheme() || !utf8.ValidString(decoded) || strings.Contains(decoded, "%") || !strings.Contains(domain, "xn--") {
				return host
			}
			converted = domain
			return strings.ReplaceAll(domain, "xn--", "xx--")
		}),
		url.WithPostParseHostFunc(func(_ *url.Url, host string) string { return cmp.Or(converted, host) }),
	)
}

func measureAuthority(text string) (byteCount int) {
	if match := authorityPattern.FindStringSubmatch(lineBreakRemover.Replace(text)); match != nil {
		return len(match[1])
	}
	return 0
}

// readURL returns nil if v is not a valid URL. base may be nil.
func (i *instance) readURL(v quickjs.Value, base *url.Url) (parsed *url.Url, err error) {
	text, err := i.readBoundedString(v, "URL", maxURLBytes)
	if err == nil && len(text) > maxAuthorityBytes {
		err = i.checkInputSize("URL, in its host and credentials,", measureAuthority(text), maxAuthorityBytes)
	}
	if err != nil {
		return nil, err
	}
	parse := newURLParser().Parse
	if base != nil {
		parse = base.Parse
	}
	if result, syntaxError := parse(text); syntaxError == nil {
		parsed = result
	}
	return parsed, nil
}

func (i *instance) parseURL(arguments []quickjs.Value) (_ quickjs.Value, err error) {
	var base *url.Url
	if arguments[1] != quickjs.Undefined {
		base, err = i.readURL(arguments[1], nil)
		if base == nil {
			return quickjs.Null, err
		}
	}
	parsed, err := i.readURL(arguments[0], base)
	if parsed == nil {
		return quickjs.Null, err
	}
	return i.newURLComponents(parsed)
}

func (i *instance) setURLComponent(arguments []quickjs.Value) (quickjs.Value, error) {
	parsed, err := i.readURL(arguments[0], nil)
	if err != nil {
		return quickjs.Undefined, err
	}
	name, _ := i.vm.GetString(arguments[1])
	if parsed == nil || urlSetters[name] == nil {
		return quickjs.Undefined, i.refuse(function.NewUsageError("setting %.20s is not supported for this URL", name))
	}
	maxBytes := maxAuthorityBytes
	if name == "pathname" || name == "search" || name == "hash" {
		maxBytes = maxURLBytes
	}
	text, err := i.readBoundedString(arguments[2], "URL."+name, maxBytes)
	if err != nil {
		return quickjs.Undefined, err
	}
	urlSetters[name](parsed, text)
	return i.newURLComponents(parsed)
}

func (i *instance) newURLComponents(parsed *url.Url) (quickjs.Value, error) {
	text, _ := json.Marshal(map[string]string{ // cannot fail
		"href": parsed.Href(false), "origin": formatOrigin(parsed), "protocol": parsed.Protocol(),
		"username": parsed.Username(), "password": parsed.Password(), "host": parsed.Host(), "hostname": parsed.Hostname(),
		"port": parsed.Port(), "pathname": parsed.Pathname(), "search": parsed.Search(), "hash": parsed.Hash(),
	})
	components, err := i.vm.ParseJSON(string(text))
	return components.Disown(), err
}

func formatOrigin(parsed *url.Url) string {
	if parsed.Scheme() == "blob" {
		if inner, err := newURLParser().Parse(parsed.Pathname()); err == nil && (inner.Scheme() == "http" || inner.Scheme() == "https") {
			parsed = inner
		}
	}
	if !parsed.IsSpecialScheme() || parsed.Scheme() == "file" {
		return "null"
	}
	return parsed.Protocol() + "//" + parsed.Host()
}
