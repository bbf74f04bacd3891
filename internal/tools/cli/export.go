package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"github.com/readset/readset/internal/base/durable"
	"github.com/readset/readset/internal/tools/transfer"
)

func newExportCommand() *cobra.Command {
	var (
		flags                  targetFlags
		exporter               transfer.Exporter
		files                  = pendingFiles{directories: vfs.Default}
		tableNames             []string
		formatName, outputPath string
	)
	command := &cobra.Command{
		Use:   "export",
		Short: "Write tables, as of one snapshot, as JSON Lines or CSV",
		Example: "  readset export --table loads > loads.jsonl\n  readset export --table loads --output loads.csv\n" +
			"  readset export --output tables/",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			target, err := flags.resolve()
			if err != nil {
				return err
			}
			if exporter.Time == "" && command.Flags().Changed("at") {
				return errors.New("--at is empty; omit it to export the current rows")
			}
			format, err := transfer.ChooseFormat(formatName, outputPath)
			if err != nil {
				return err
			}
			exporter.Format = cmp.Or(format, transfer.JSONLines)
			info, err := os.Stat(outputPath)
			isDirectory := len(tableNames) != 1 || err == nil && info.IsDir() || outputPath != "" && os.IsPathSeparator(outputPath[len(outputPath)-1])
			if isDirectory && outputPath == "" {
				return errors.New("name one table with --table, or a directory for several with --output")
			}
			exporter.OpenOutput = func(tableName string) (io.Writer, error) {
				switch {
				case isDirectory:
					return files.create(filepath.Join(outputPath, tableName+"."+string(exporter.Format)))
				case outputPath == "" || outputPath == "-":
					return cancelableWriter{command.Context(), command.OutOrStdout()}, nil
				}
				return files.create(outputPath)
			}
			target.idleTimeout = transferIdleTimeout
			exporter.Send, exporter.Report = adaptForTransfer(target.sendRequest), newRowReporter(command.ErrOrStderr())
			defer files.discard()
			summary, err := exporter.Export(command.Context(), tableNames)
			if err == nil {
				err = files.publish()
			}
			if err != nil {
				return describeFailure(err)
			}
			command.PrintErrln(describeExport(summary))
			return nil
		},
	}
	flags.register(command)
	command.Flags().StringSliceVar(&tableNames, "table", nil, "tables to export (default: all)")
	command.Flags().StringVarP(&outputPath, "output", "o", "", "file for one table, or directory for several (default: standard output)")
	command.Flags().StringVar(&formatName, "format", "", "jsonl or csv (default: by the extension of --output, or else jsonl)")
	command.Flags().StringVar(&exporter.Time, "at", "", "a past time whose versions storage still keeps: a timestamp, RFC 3339, or a duration such as -2m (default: now)")
	command.Flags().BoolVar(&exporter.HasByteOrderMark, "bom", false, "start CSV with the byte order mark by which Excel recognizes UTF-8")
	command.Flags().BoolVar(&files.allowsOverwrite, "force", false, "overwrite existing files")
	command.Flags().BoolVar(&exporter.IsSalvage, "salvage", false, "omit the transactions whose outcome only an unavailable region knows, instead of failing")
	return command
}

// describeExport names no timestamp if rows are in doubt, since the export may then be the state at none.
func describeExport(summary transfer.ExportSummary) string {
	contents := english.Plural(summary.RowCount, "row", "") + " of " + english.Plural(summary.TableCount, "table", "")
	if len(summary.RowsInDoubt) == 0 {
		return fmt.Sprintf("Exported %s at timestamp %d.", contents, summary.Timestamp)
	}
	return fmt.Sprintf("Salvaged %s, which may be inconsistent.\nThe export leaves out the transactions whose outcome only an unavailable region knows. They write %s:\n%s",
		contents, english.Plural(len(summary.RowsInDoubt), "row", ""), strings.Join(summary.RowsInDoubt, "\n"))
}

// pendingFiles get their names only when all are complete, so a failed export leaves nothing that
// could pass for a whole table.
type pendingFiles struct {
	directories     vfs.FS // creates and syncs them
	allowsOverwrite bool
	files           []*os.File
	paths           []string
	// reservedPaths are the empty files that publish has created, and has yet to replace.
	reservedPaths []string
}

func newExistsError(path string) error {
	return fmt.Errorf("%s exists; pass --force to overwrite it", path)
}

func (p *pendingFiles) create(path string) (io.Writer, error) {
	if info, err := os.Lstat(path); err == nil && !info.Mode().IsRegular() {
		return nil, fmt.Errorf("%s is not a regular file; to write to it, redirect standard output", path)
	} else if err == nil && !p.allowsOverwrite {
		return nil, newExistsError(path)
	}
	if err := durable.CreateDirectories(p.directories, filepath.Dir(path), 0o777); err != nil {
		return nil, err
	}
	file, err := os.CreateTemp(filepath.Dir(path), "."+filepath.Base(path)+".partial-")
	if err == nil {
		p.files, p.paths = append(p.files, file), append(p.paths, path)
	}
	return file, err
}

// reservePath creates an empty file exclusively. A rename alone would replace a file, and not every file system has hard links.
func (p *pendingFiles) reservePath(path string) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if errors.Is(err, os.ErrExist) {
		return newExistsError(path)
	} else if err != nil {
		return err
	}
	p.reservedPaths = append(p.reservedPaths, path)
	return file.Close()
}

func (p *pendingFiles) publish() error {
	for _, file := range p.files {
		if err := file.Sync(); err != nil {
			return err
		}
	}
	for index := 0; index < len(p.paths) && !p.allowsOverwrite; index++ {
		if err := p.reservePath(p.paths[index]); err != nil {
			return err
		}
	}
	for index, file := range p.files {
		if err := os.Rename(file.Name(), p.paths[index]); err != nil {
			return err
		}
		if !p.allowsOverwrite {
			p.reservedPaths = p.reservedPaths[1:]
		}
	}
	if len(p.paths) == 0 {
		return nil
	}
	return durable.SyncDirectory(p.directories, filepath.Dir(p.paths[0])) // all files are in one directory
}

// discard closes the files, and removes those that publish has not renamed.
func (p *pendingFiles) discard() {
	for _, path := range p.reservedPaths {
		_ = os.Remove(path)
	}
	for _, file := range p.files {
		_ = file.Close()
		_ = os.Remove(file.Name())
	}
}
