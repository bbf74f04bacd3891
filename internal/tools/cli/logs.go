package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/runlog"
)

const logPollInterval = 300 * time.Millisecond

// logSource is one URL, behind which there may be several servers.
type logSource struct {
	target     serverTarget
	parameters url.Values // of runlog.Path
	isFailing  bool
}

func newLogsCommand() *cobra.Command {
	var flags targetFlags
	command := &cobra.Command{
		Use:   "logs",
		Short: "Print the recent log lines of functions: their output, their errors and their slow runs",
		Long: "Print the recent log lines of functions: their output, their errors and their slow runs.\n\n" +
			"Each server keeps its own lines. Without --url, this reads all servers of the cluster on this machine.",
		Args: cobra.NoArgs,
	}
	flags.register(command)
	otherURLs := command.Flags().StringSlice("other-urls", nil, "further servers to read, beside --url")
	functionName := command.Flags().String("function", "", "print only the lines of this function")
	limit := command.Flags().Uint("limit", 100, "most earlier lines to print; 0 prints all that the servers keep")
	follows := command.Flags().BoolP("follow", "f", false, "keep printing new lines")
	isJSON := command.Flags().Bool("json", false, "print each line as JSON")
	command.RunE = func(command *cobra.Command, _ []string) error {
		sources, err := listLogSources(&flags, *otherURLs, *functionName)
		if err != nil {
			return err
		}
		lines, err := readLogSources(command, sources, false)
		if *limit > 0 && uint(len(lines)) > *limit {
			lines = lines[uint(len(lines))-*limit:]
		}
		err = errors.Join(err, printLogLines(command.OutOrStdout(), lines, *isJSON))
		for *follows && err == nil {
			select {
			case <-command.Context().Done():
				return nil
			case <-time.After(logPollInterval):
			}
			lines, _ = readLogSources(command, sources, true) // it has reported each failure
			err = printLogLines(command.OutOrStdout(), lines, *isJSON)
		}
		return err
	}
	return command
}

func listLogSources(flags *targetFlags, otherURLs []string, functionName string) (sources []*logSource, _ error) {
	target, err := flags.resolve()
	if err != nil {
		return nil, err
	}
	urls := append([]string{target.url}, otherURLs...)
	if flags.url == "" { // resolve has checked that the local servers are one cluster
		for _, local := range listLocalServers() {
			urls = append(urls, local.URL)
		}
	}
	for _, serverURL := range slices.Compact(slices.Sorted(slices.Values(urls))) {
		source := &logSource{target: *target, parameters: url.Values{function.NameKey: {functionName}}}
		source.target.url, sources = strings.TrimSuffix(serverURL, "/"), append(sources, source)
	}
	return sources, nil
}

// readLogSources returns the new lines of the sources that answer, by time. If isFollowing, it reports failures and gaps itself.
func readLogSources(command *cobra.Command, sources []*logSource, isFollowing bool) (lines []runlog.Line, failures error) {
	for _, source := range sources {
		page, err := source.readPage(command.Context())
		if isFollowing && err != nil && !source.isFailing && command.Context().Err() == nil {
			command.PrintErrln("waiting for a server:", err)
		}
		if isFollowing && page.DroppedCount > 0 {
			command.PrintErrf("%s has dropped %d lines before they were read\n", source.target.url, page.DroppedCount)
		}
		source.isFailing, failures, lines = err != nil, errors.Join(failures, err), append(lines, page.Lines...)
	}
	slices.SortStableFunc(lines, func(a, b runlog.Line) int { return a.Time.Compare(b.Time) })
	return lines, failures
}

func (s *logSource) readPage(ctx context.Context) (page runlog.Page, _ error) {
	const timeout = 10 * time.Second
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	body, err := s.target.sendOnce(ctx, http.MethodGet, runlog.Path+"?"+s.parameters.Encode(), nil)
	if err != nil {
		return page, describeFailure(err)
	}
	if err := errors.Join(json.NewDecoder(body).Decode(&page), body.Close()); err != nil {
		return runlog.Page{}, fmt.Errorf("%s: %w", s.target.url, err)
	}
	s.parameters.Set(page.Instance, strconv.FormatUint(page.LastNumber, 10))
	return page, nil
}

// printLogLines uses the formats of a server's own log, which quote the characters that a terminal would interpret.
func printLogLines(output io.Writer, lines []runlog.Line, isJSON bool) error {
	var handler slog.Handler = stackPrinter{slog.NewTextHandler(output, nil), output}
	if isJSON {
		handler = slog.NewJSONHandler(output, nil)
	}
	for _, line := range lines {
		record := slog.NewRecord(line.Time, line.Level, line.Message, 0)
		record.AddAttrs(slog.String(function.NameKey, line.Function))
		for _, attribute := range line.Attributes {
			record.AddAttrs(slog.String(attribute[0], attribute[1]))
		}
		if err := handler.Handle(context.Background(), record); err != nil {
			return err
		}
	}
	return nil
}
