package dashboard

import (
	"embed"
	"fmt"
	"io/fs"
	"net/http"
	"path"
	"strings"
	"sync"

	"github.com/evanw/esbuild/pkg/api"

	"github.com/readset/readset/internal/server/gateway"
)

//go:embed web/index.html web/icon.svg web/*.css web/*.ts
var sources embed.FS

// contentSecurityPolicy lets the page, which holds the admin token, run only its own scripts and
// talk only to its own server.
const contentSecurityPolicy = "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'"

// getScripts returns the JavaScript modules by file name. The binary already contains esbuild, so
// compiling them on first use spares the build an npm step and the repository generated files.
var getScripts = sync.OnceValues(func() (map[string][]byte, error) {
	names, err := fs.Glob(sources, "web/*.ts")
	if err != nil {
		return nil, err
	}
	scripts := map[string][]byte{}
	for _, name := range names {
		source, err := sources.ReadFile(name)
		if err != nil {
			return nil, err
		}
		result := api.Transform(string(source), api.TransformOptions{Loader: api.LoaderTS, Target: api.ES2022, Sourcefile: name})
		if len(result.Errors) > 0 {
			return nil, fmt.Errorf("compile %s: %s", name, result.Errors[0].Text)
		}
		scripts[strings.TrimSuffix(path.Base(name), ".ts")+".js"] = result.Code
	}
	return scripts, nil
})

func serveAsset(writer http.ResponseWriter, request *http.Request) {
	writer.Header().Set("Content-Security-Policy", contentSecurityPolicy)
	name := strings.TrimPrefix(request.URL.Path, Path)
	scripts, err := getScripts()
	if err != nil {
		gateway.WriteError(writer, err, false)
	} else if script, found := scripts[name]; found {
		writer.Header().Set("Content-Type", "text/javascript; charset=utf-8")
		_, _ = writer.Write(script) // the browser has gone
	} else {
		http.ServeFileFS(writer, request, sources, path.Join("web", name))
	}
}
