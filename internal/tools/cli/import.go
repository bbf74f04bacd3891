package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"github.com/readset/readset/internal/server/bulk"
	"github.com/readset/readset/internal/tools/transfer"
)

func newImportCommand() *cobra.Command {
	var (
		flags                             targetFlags
		importer                          transfer.Importer
		template                          transfer.Source
		expectedRowCount                  uint
		formatName                        string
		accepted                          []string
		isMerge, isReplace, erasesOmitted bool
	)
	command := &cobra.Command{
		Use:   "import FILE...",
		Short: "Load JSON Lines or CSV files into tables",
		Long: "Load JSON Lines or CSV files into tables. FILE may be - for standard input.\n\n" +
			"Every row is checked before any is written. Repeat an interrupted import to resume it: the\n" +
			"rows that it has written are skipped.",
		Example: "  readset import loads.csv\n  readset import --table loads --merge monday.csv",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			switch {
			case isMerge && isReplace:
				return errors.New("pass either --merge or --replace")
			case importer.ShouldResume && importer.ShouldRestart:
				return errors.New("pass either --resume or --restart")
			case erasesOmitted && !isReplace:
				return errors.New("--erase-omitted needs --replace")
			case erasesOmitted:
				importer.Mode = bulk.Erase
			case isReplace:
				importer.Mode = bulk.Replace
			case isMerge:
				importer.Mode = bulk.Merge
			}
			if command.Flags().Changed("expect-rows") {
				importer.ExpectedRowCount = &expectedRowCount
			}
			for _, name := range accepted {
				template.Accepted = append(template.Accepted, transfer.Ambiguity(name))
			}
			target, err := flags.resolve()
			if err != nil {
				return err
			}
			var sources []*transfer.Source
			for _, path := range paths {
				source := template
				if source.Format, err = transfer.ChooseFormat(formatName, path); err != nil {
					return err
				}
				file, err := callUntilCanceled(command.Context(), func() (*os.File, error) { return openSource(&source, path, command.InOrStdin()) })
				if err != nil {
					return err
				}
				defer file.Close()
				sources = append(sources, &source)
			}
			target.idleTimeout = transferIdleTimeout
			importer.Send, importer.Report = adaptForTransfer(target.sendOnce), newRowReporter(command.ErrOrStderr())
			summaries, err := importer.Import(command.Context(), sources)
			if err != nil {
				return describeFailure(err)
			}
			var text strings.Builder // one write, since SIGPIPE would end the process at the next if the reader wants only one line
			for index, summary := range summaries {
				printImportSummary(&text, sources[index], summary, &importer)
				if summary.UnterminatedRow != "" {
					command.PrintErrf("%s has no final line end, so check that its last row is complete: %s\n", sources[index].Name, summary.UnterminatedRow)
				}
			}
			fmt.Fprint(command.OutOrStdout(), text.String())
			if err := importer.Finish(command.Context(), sources); err != nil { // after a failure status, a script would import the rows a second time
				command.PrintErrln("Warning: all rows were imported, but the import could not be marked as finished, so the next one of the same files may skip them:", err)
			}
			return nil
		},
	}
	flags.register(command)
	command.Flags().StringVar(&template.TableName, "table", "", "table to load (default: the file's name without its extension)")
	command.Flags().StringVar(&formatName, "format", "", "jsonl or csv (default: by the file's extension, or else its content)")
	command.Flags().StringVar(&template.Encoding, "encoding", "", "encoding of a file without a byte order mark, such as windows-1252 (default: utf-8)")
	command.Flags().StringVar(&template.DecimalSeparator, "decimal", "", `decimal separator in CSV, "." or "," (default: the one that the file's numbers show)`)
	command.Flags().StringArrayVar(&template.IgnoredColumns, "ignore-column", nil, "CSV column or JSON member to leave out; may be repeated")
	command.Flags().IntVar(&template.SkippedLineCount, "skip-lines", 0, "number of lines at the start of a CSV file to leave out")
	command.Flags().StringSliceVar(&accepted, "accept", nil, "import rows although they look like headers, totals or multiline (rows inside a quoted cell), have rounded numbers, or are expired")
	command.Flags().BoolVar(&isMerge, "merge", false, "in rows that exist, set the fields that the file has and keep the others")
	command.Flags().BoolVar(&isReplace, "replace", false, "overwrite rows that exist, unless they have a value in a field that the file omits")
	command.Flags().BoolVar(&erasesOmitted, "erase-omitted", false, "let --replace erase the fields that the file omits")
	command.Flags().BoolVar(&importer.ShouldResume, "resume", false, "skip the rows that an earlier import of the same file has written, although they have changed since")
	command.Flags().BoolVar(&importer.ShouldRestart, "restart", false, "import every row, although an earlier import of the same file has written some or all")
	command.Flags().UintVar(&expectedRowCount, "expect-rows", 0, "import nothing unless the files have this number of rows together")
	command.Flags().BoolVar(&importer.IsDryRun, "dry-run", false, "check the files and write nothing")
	return command
}

// openSource sets the content of source, and returns the file to close.
func openSource(source *transfer.Source, path string, standardInput io.Reader) (*os.File, error) {
	source.Name = path
	source.TableName = cmp.Or(source.TableName, strings.TrimSuffix(filepath.Base(path), filepath.Ext(path)))
	stream := standardInput
	if path != "-" {
		file, err := os.Open(path)
		if err != nil {
			return nil, err
		}
		if info, err := file.Stat(); err == nil && info.Mode().IsRegular() {
			source.Content, source.ModificationTime = io.NewSectionReader(file, 0, info.Size()), info.ModTime()
			return file, nil
		}
		defer file.Close()
		stream = file
	}
	// A stream can be read only once, so it goes to a file that has no name.
	spool, err := os.CreateTemp("", "readset-import-")
	if err != nil {
		return nil, err
	}
	var size int64
	if err = os.Remove(spool.Name()); err == nil {
		size, err = io.Copy(spool, stream)
	}
	if err != nil {
		_ = spool.Close()
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	source.Content, source.ModificationTime = io.NewSectionReader(spool, 0, size), time.Now()
	return spool, nil
}

func printImportSummary(output io.Writer, source *transfer.Source, summary transfer.ImportSummary, importer *transfer.Importer) {
	verb, updateVerb := "imported into", "replaced"
	if importer.IsDryRun {
		verb = "can be imported into"
	}
	if importer.Mode == bulk.Merge {
		updateVerb = "merged"
	}
	fmt.Fprintf(output, "%s: %s %s %s: %s new, %s %s, %s unchanged.\n", source.Name,
		english.Plural(summary.CountRows(), "row", ""), verb, source.TableName,
		humanize.Comma(int64(summary.InsertedCount)), humanize.Comma(int64(summary.UpdatedCount)), updateVerb, humanize.Comma(int64(summary.UnchangedCount)))
	if summary.ExpiredCount > 0 {
		fmt.Fprintf(output, "%s: the table's lifetime removes %s of them at once, as expired.\n", source.Name, humanize.Comma(int64(summary.ExpiredCount)))
	}
	if summary.SkippedCount > 0 {
		fmt.Fprintf(output, "%s: skipped %s that an interrupted import had written; %s changed or deleted since.\n", source.Name,
			english.Plural(summary.SkippedCount, "row", ""), humanize.Comma(int64(summary.ChangedCount)))
	}
	if summary.TitleLineCount > 0 {
		fmt.Fprintf(output, "%s: skipped %s above the header.\n", source.Name, english.Plural(summary.TitleLineCount, "line", ""))
	}
}

// newRowReporter returns the Report function of an import or export.
func newRowReporter(output io.Writer) func(transfer.Progress) {
	printer := newProgressPrinter(output)
	return func(progress transfer.Progress) {
		printer.printProgress(progress.Phase+" "+progress.Name, fmt.Sprint(progress.RowCount, " rows"), progress.DoneFraction)
	}
}
