package catalog

import (
	"slices"

	"github.com/readset/readset/internal/protocol"
	"github.com/readset/readset/internal/server/function"
)

// ListHomeRules implements function.HomeRuleLister.
func (p *program) ListHomeRules() protocol.HomeRules {
	rules := protocol.HomeRules{}
	for _, name := range slices.Concat(p.record.Active.Go.Functions, p.record.Active.TypeScript.Functions) {
		found, _ := p.FindFunction(name) // a function that this server lacks has no rule
		if homed, isHomed := found.(function.HomeRuleOwner); isHomed && !found.IsInternal() && homed.GetHomeRule() != nil {
			rules[name] = *homed.GetHomeRule()
		}
	}
	return rules
}
