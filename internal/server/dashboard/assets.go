package dashboard

import (
	"crypto/sha256"
	"embed"
	"encoding/base64"
	"fmt"
	"net/http"
	"path"
	"strings"
	"sync"

	"github.com/evanw/esbuild/pkg/api"

	"github.com/readset/readset/internal/server/gateway"
)

//go:embed web/index.html web/icon.svg web/*.css web/*.ts
var sources embed.FS

// document is the page with its script and styles inlined. It arrives whole or not at all, also from
// behind a load balancer whose servers are failing or differ in version.
type document struct {
	html string
	// contentSecurityPolicy lets the page, which holds the admin token, run only its own script and
	// talk only to its own server.
	contentSecurityPolicy string
}

// getDocument bundles on first use. The binary already contains esbuild, so that spares the build an
// npm step and the repository generated files.
var getDocument = sync.OnceValues(func() (document, error) {
	script, err := bundleSources("main.ts")
	if err != nil {
		return document{}, err
	}
	style, err := bundleSources("style.css")
	if err != nil {
		return document{}, err
	}
	html, err := sources.ReadFile("web/index.html")
	return document{
		strings.Replace(string(html), "<!-- bundles -->", `<style>`+style+`</style><script type="module">`+script+`</script>`, 1),
		fmt.Sprintf("default-src 'self'; script-src %s; style-src %s; base-uri 'none'; form-action 'none'; frame-ancestors 'none'",
			formatHashSource(script), formatHashSource(style)),
	}, err
})

func formatHashSource(text string) string {
	hash := sha256.Sum256([]byte(text))
	return "'sha256-" + base64.StdEncoding.EncodeToString(hash[:]) + "'"
}

func bundleSources(entryName string) (string, error) {
	embedded := api.Plugin{Name: "embedded", Setup: func(build api.PluginBuild) {
		build.OnResolve(api.OnResolveOptions{Filter: "."}, func(imported api.OnResolveArgs) (api.OnResolveResult, error) {
			return api.OnResolveResult{Namespace: "web", Path: strings.Replace(path.Base(imported.Path), ".js", ".ts", 1)}, nil
		})
		build.OnLoad(api.OnLoadOptions{Filter: "."}, func(file api.OnLoadArgs) (api.OnLoadResult, error) {
			source, err := sources.ReadFile("web/" + file.Path)
			return api.OnLoadResult{Contents: new(string(source)), Loader: api.LoaderDefault}, err
		})
	}}
	result := api.Build(api.BuildOptions{
		EntryPoints: []string{entryName}, Bundle: true, Format: api.FormatESModule, Target: api.ES2022, Plugins: []api.Plugin{embedded},
	})
	if len(result.Errors) > 0 {
		return "", fmt.Errorf("bundle %s: %s", entryName, result.Errors[0].Text)
	}
	return string(result.OutputFiles[0].Contents), nil
}

func serveAsset(writer http.ResponseWriter, request *http.Request) {
	if name := strings.TrimPrefix(request.URL.Path, Path); name != "" {
		http.ServeFileFS(writer, request, sources, path.Join("web", name))
	} else if page, err := getDocument(); err != nil {
		gateway.WriteError(writer, err, false)
	} else {
		writer.Header().Set("Content-Security-Policy", page.contentSecurityPolicy)
		writer.Header().Set("Content-Type", "text/html; charset=utf-8")
		_, _ = writer.Write([]byte(page.html)) // it fails only if the browser has disconnected
	}
}
