package catalog

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/readset/readset/internal/cluster/clusterversion"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/schema"
)

// goSemanticsVersion is part of each Go version. Raise it in a release under which an unchanged app may read, write or
// return other values, so that the servers of earlier releases stop answering.
const goSemanticsVersion = 1

// goManifest describes a Go version, so that a server without its code can deploy it.
type goManifest struct {
	Component component `json:"component"`
	goDeclarations
	// Legacy replaces goDeclarations in the first upgrade from a legacy version; see legacy.go.
	Legacy goDeclarations `json:"legacy"`
}

type goDeclarations struct {
	Definition schema.Definition `json:"definition"`
	// CheckedFields is schema.GoCheck.Fields.
	CheckedFields map[string][]string `json:"checkedFields"`
	// ComparedSignatures, if set, replace those of the component in the search for breaking changes.
	ComparedSignatures []signature `json:"comparedSignatures,omitzero"`
}

func newGoManifest(app *GoApp) (*goManifest, error) {
	signatures, err := listSignatures(app)
	definition, described := app.GetDefinition(), newComponent(app.Version, app)
	described.HasExactTypes, described.Signatures = true, signatures
	// The declarations are part of the version, in case a fixed GoApp.Version was not updated.
	described.Version += "+" + hashContent(encodeJSON([]any{goSemanticsVersion, definition, signatures}))[:8]
	checkedFields := listFields(definition, func(field schema.Field) bool { return field.HasAppDecoder })
	return &goManifest{
		Component:      described,
		goDeclarations: goDeclarations{Definition: definition, CheckedFields: checkedFields},
		Legacy:         newLegacyDeclarations(definition, signatures),
	}, err
}

// listFields returns, by table, the names of the fields that match.
func listFields(definition schema.Definition, isMatch func(schema.Field) bool) map[string][]string {
	fields := map[string][]string{}
	for _, table := range definition.Tables {
		for _, field := range table.Fields {
			if isMatch(field) {
				fields[table.Name] = append(fields[table.Name], field.Name)
			}
		}
	}
	return fields
}

// GetFullVersion returns the name under which a cluster knows the app: Version, "+", and a hash of the declarations.
func (a *GoApp) GetFullVersion() (string, error) {
	manifest, err := newGoManifest(a)
	return manifest.Component.Version, err
}

func (r *record) isUpgradingGo() bool {
	return r.Target != nil && r.Target.Go.Version != "" && r.Target.Go.Version != r.Active.Go.Version
}

// checkEngine returns an error if this server has a Go app, and cannot run the bundle of stored.
func (c *Catalog) checkEngine(stored *record) error {
	if c.GoApp != nil && c.EngineErr != nil && stored.Active.TypeScript.Version != "" {
		return fmt.Errorf("this binary cannot load the deployed bundle, so it would stop the recurring jobs and the TypeScript functions: %w", c.EngineErr)
	}
	return nil
}

// checkCanTakeOver returns an error if this server could not serve the callers of the servers that its Go version would replace.
func (c *Catalog) checkCanTakeOver(stored *record) error {
	if err := errors.Join(c.goErr, c.checkEngine(stored)); err != nil || c.CheckServing == nil || stored.Active.ID == 0 {
		return err
	}
	return c.CheckServing()
}

// canAdvance reports whether this server may work on the target of stored. Only a server of a new Go version checks rows
// for that version and activates it, so a version never becomes active without a server.
func (c *Catalog) canAdvance(stored *record) bool {
	return !stored.isUpgradingGo() || stored.Target.Go.Version == c.goVersion && c.checkCanTakeOver(stored) == nil
}

// DeployGoVersion is Deploy for the Go app of a waiting server. name is a full version, or its part before a "+".
// Deploying the active version only cancels a deploy in progress.
func (c *Catalog) DeployGoVersion(ctx context.Context, name string, options DeployOptions) (Deployment, error) {
	started := &rollout{Catalog: c, DeployOptions: options, knownTimestamp: c.Store.GetNewestStamp().Timestamp, localStartTime: time.Now()}
	started.plan = func(base *program, at kv.Stamp) (release, error) {
		version, err := c.resolveGoVersion(name, base.record, at)
		if err != nil {
			return release{}, err
		}
		name = version // another attempt must deploy the same version
		return c.planGoRelease(version, base.record, at, options)
	}
	return started.run(ctx)
}

// InitializeCluster deploys this server's Go app, if it has one and the cluster has never had a deploy.
func (c *Catalog) InitializeCluster(ctx context.Context) error {
	if c.GoApp == nil || c.goErr != nil {
		return c.goErr
	}
	for {
		at, err := c.Store.GetFreshStamp(storageTimeout)
		if err != nil || at.CatalogVersion != 0 {
			return err
		}
		empty := &program{record: &record{}}
		first, err := c.planGoRelease(c.goVersion, empty.record, at, DeployOptions{})
		if err != nil {
			return err
		}
		first.inheritScheduleVersions(&empty.record.Active, first.Go.Signatures)
		if _, err = c.publish(ctx, empty, record{Active: first}, nil); !errors.Is(err, kv.ErrCatalogChanged) && !errors.Is(err, errVersionTaken) {
			return err
		}
	}
}

// resolveGoVersion returns the only full version that name matches, among the active version and the waiting versions.
func (c *Catalog) resolveGoVersion(name string, stored *record, at kv.Stamp) (string, error) {
	waiting, err := c.listWaitingVersions(at)
	if err != nil {
		return "", err
	}
	active := stored.Active.Go.Version
	waiting = slices.DeleteFunc(append(waiting, c.goVersion), func(version string) bool { return version == "" || version == active })
	waiting = slices.Compact(slices.Sorted(slices.Values(waiting)))
	matches := slices.Clone(waiting)
	if name != "" && name == active || slices.Contains(waiting, name) {
		return name, nil
	}
	if !stored.Active.Go.isLegacy() {
		matches = append(matches, active)
	}
	switch matches = slices.DeleteFunc(matches, func(version string) bool { return !strings.HasPrefix(version, name+"+") }); len(matches) {
	case 0:
		// A server that has just started or been replaced has yet to announce itself.
		return "", &earlyRefusal{2 * announcementInterval, newRefusal("nothing was deployed: no server is waiting with Go version %q; "+
			"start one, and see its /readyz. The waiting versions are %q", name, waiting)}
	case 1:
		return matches[0], nil
	}
	return "", newRefusal("nothing was deployed: %q matches the Go versions %q, and the cluster runs %q; pass one of them in full", name, matches, active)
}

// planGoRelease returns the successor of stored.Active that has the Go version.
func (c *Catalog) planGoRelease(version string, stored *record, at kv.Stamp, options DeployOptions) (release, error) {
	active := stored.Active
	if version == active.Go.Version {
		active.ID = 0
		return active, nil
	}
	manifest, err := c.findGoManifest(version, stored, at)
	if err == nil && active.Go.isLegacy() { // a server of that version would write rows that nothing checks
		err = c.checkClusterVersion(clusterversion.Versioned, "the first upgrade of this Go app")
	}
	if err != nil {
		return release{}, err
	}
	declared := manifest.selectDeclarations(&active.Go)
	next := release{Go: manifest.Component, TypeScript: active.TypeScript, comparedGoSignatures: declared.ComparedSignatures}
	next, err = c.completeRelease(next, stored, declared.Definition, active.TypeScript.Tables)
	skipsCheck := active.ID == 0 || active.Go.isLegacy() && options.AllowsUnreadableRows
	if err == nil && !skipsCheck {
		next.Layout.LastIndexID++
		next.GoCheck = &schema.GoCheck{Fields: declared.CheckedFields, QueueID: next.Layout.LastIndexID}
	}
	return next, err
}

func (c *Catalog) findGoManifest(version string, stored *record, at kv.Stamp) (*goManifest, error) {
	if version != c.goVersion {
		return c.readGoManifest(version, at)
	}
	if err := c.checkCanTakeOver(stored); err != nil {
		return nil, newRefusal("nothing was deployed: this server has Go version %q, but cannot serve: %v", version, err)
	}
	return c.goManifest, nil
}
