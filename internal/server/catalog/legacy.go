package catalog

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/readset/readset/internal/server/schema"
	"github.com/readset/readset/internal/server/table"
)

// checkLegacyKeys refuses the Go app if a row fails a schema.Field.CheckLegacyKey. The scan precedes the proposal, because
// a running server of a release up to 9c81c87 would activate a target without it.
func (c *Catalog) checkLegacyKeys(ctx context.Context, base *program) error {
	for _, declared := range c.GoApp.GetDefinition().Tables {
		fields := slices.DeleteFunc(slices.Clone(declared.Fields), func(field schema.Field) bool { return field.CheckLegacyKey == nil })
		if len(fields) == 0 || !slices.Contains(base.record.Active.Go.Tables, declared.Name) {
			continue
		}
		stored, err := base.schema.FindTable(declared.Name)
		if err != nil {
			return err
		}
		c.Logger.Info("checking the key and index fields", "table", declared.Name)
		err = c.scanLegacyKeys(ctx, stored, fields)
		if violation, isViolation := errors.AsType[*table.RowViolation](err); isViolation {
			return newRefusal("the schema is refused: %s; correct such rows with the current version, "+
				"or with one whose unmarshaler leaves values unchanged", violation.Text)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (c *Catalog) scanLegacyKeys(ctx context.Context, stored *schema.Table, fields []schema.Field) error {
	for span := stored.Primary.GetSpan(); span.Start != nil; {
		batch, err := c.readFresh(span, backfillRowCount)
		if err := cmp.Or(ctx.Err(), err); err != nil {
			return err
		}
		for _, row := range batch.Pairs {
			if err := table.CheckLegacyKeys(stored, fields, row); err != nil {
				return err
			}
		}
		span.Start = batch.ResumeKey
	}
	return nil
}
