package cli

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"
	"unicode"

	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"github.com/readset/readset/internal/server/job"
	"github.com/readset/readset/internal/server/jobstore"
)

func newJobCommand() *cobra.Command {
	group := newGroupCommand("job", "List, retry and cancel scheduled mutations and actions", newJobListCommand(),
		newJobChangeCommand("retry", "Run failed jobs again, on the current code", job.RetryPath, "Retried"),
		newJobChangeCommand("cancel", "Delete jobs without running them", job.CancelPath, "Canceled"), newJobResumeCommand())
	group.Aliases = []string{"jobs"}
	return group
}

func newJobResumeCommand() *cobra.Command {
	var flags targetFlags
	command := &cobra.Command{Use: "resume", Short: "Let scheduled actions run, which a restore has paused", Args: cobra.NoArgs}
	flags.register(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		target, err := flags.resolve()
		if err != nil {
			return err
		}
		body, err := target.sendRequest(command.Context(), http.MethodPost, job.ResumePath, nil)
		if err != nil {
			return describeFailure(err)
		}
		fmt.Fprintln(command.OutOrStdout(), "Scheduled actions run.")
		return body.Close()
	}
	return command
}

func newJobListCommand() *cobra.Command {
	var flags targetFlags
	command := &cobra.Command{Use: "list", Short: "List the jobs that have not committed, and the recurring ones", Args: cobra.NoArgs}
	flags.register(command)
	state := command.Flags().String("state", "", "list only jobs that are pending, running, retrying, failed or recurring")
	functionName := command.Flags().String("function", "", "list only the jobs of this function")
	limit := command.Flags().Uint("limit", 100, "most jobs to list; 0 lists all")
	isJSON := command.Flags().Bool("json", false, "print a line of JSON for each job, with its whole arguments and error")
	isSalvage := command.Flags().Bool("salvage", false, "list the jobs whose outcome only an unavailable region knows as in-doubt, instead of failing")
	command.RunE = func(command *cobra.Command, _ []string) error {
		target, err := flags.resolve()
		if err != nil {
			return err
		}
		encoder, table := json.NewEncoder(command.OutOrStdout()), tabwriter.NewWriter(command.OutOrStdout(), 0, 0, 2, ' ', 0)
		jobCount, hasMore := uint(0), false
		err = visitJobs(command.Context(), target, job.Filter{State: jobstore.State(*state), Function: *functionName, IsSalvage: *isSalvage}, func(listed *job.Description) (bool, error) {
			if hasMore = *limit > 0 && jobCount == *limit; hasMore {
				return false, nil
			}
			if jobCount++; *isJSON {
				return true, encoder.Encode(listed)
			}
			if jobCount == 1 {
				fmt.Fprintln(table, "ID\tSTATE\tDUE\tFAILURES\tFUNCTION\tARGS\tDETAIL")
			}
			_, err := fmt.Fprintln(table, formatJob(listed))
			return true, err
		})
		switch err = errors.Join(err, table.Flush()); {
		case hasMore:
			command.PrintErrf("The list ends at --limit %d; 0 lists all jobs.\n", *limit)
		case jobCount == 0 && err == nil:
			command.PrintErrln("No job matches.")
		}
		return err
	}
	return command
}

// visitJobs calls visit for each job that the server lists, until it returns false.
func visitJobs(ctx context.Context, target *serverTarget, filter job.Filter, visit func(*job.Description) (bool, error)) error {
	parameters := url.Values{"state": {string(filter.State)}, "function": {filter.Function}, "salvage": {strconv.FormatBool(filter.IsSalvage)}}
	body, err := target.sendRequest(ctx, http.MethodGet, job.ListPath+"?"+parameters.Encode(), nil)
	if err != nil {
		return describeFailure(err)
	}
	defer body.Close()
	for lines := bufio.NewReader(body); ; {
		var listed job.Description
		line, err := lines.ReadBytes('\n')
		if string(line) == "\n" || len(line) == 0 && errors.Is(err, io.EOF) && body.header.Get(job.TerminatorHeader) == "" {
			return nil
		}
		if err := cmp.Or(err, json.Unmarshal(line, &listed)); err != nil {
			return fmt.Errorf("the list of jobs is incomplete; the server's log may have the cause, and beside a lost region --salvage lists the rest: %w", err)
		}
		if shouldContinue, err := visit(&listed); !shouldContinue || err != nil {
			return err
		}
	}
}

// formatJob returns the cells of one line, separated by tabs.
func formatJob(listed *job.Description) string {
	const maxArgumentsLength, maxDetailLength = 40, 160
	dueTime, detail := "-", "-"
	if !listed.DueTime.IsZero() {
		dueTime = listed.DueTime.Format(time.RFC3339)
	}
	if listed.State == jobstore.Recurring {
		detail = listed.Name + ": " + listed.Schedule
	} else if failure := listed.Error; failure != nil {
		// The message may be only "the function failed". The detail starts with the cause.
		cause, _, _ := strings.Cut(cmp.Or(failure.Detail, failure.Message), "\n")
		detail = fmt.Sprintf("%s: %s", failure.Code, cause)
	}
	return fmt.Sprintf("%s\t%s\t%s\t%d\t%s\t%s\t%s", listed.ID, listed.State, dueTime, listed.FailureCount,
		formatCell(listed.Function, maxDetailLength), formatCell(string(listed.Arguments), maxArgumentsLength), formatCell(detail, maxDetailLength))
}

// formatCell truncates text to maxLength characters, and replaces those that a terminal would interpret.
func formatCell(text string, maxLength int) string {
	if prefix := fmt.Sprintf("%.*s", maxLength, text); prefix != text {
		text = prefix + "..."
	}
	return strings.Map(func(character rune) rune {
		if unicode.IsPrint(character) {
			return character
		}
		return unicode.ReplacementChar
	}, text)
}

func newJobChangeCommand(name, summary, path, pastTense string) *cobra.Command {
	var flags targetFlags
	command := &cobra.Command{Use: name + " (ID... | --failed [--function FUNCTION])", Short: summary}
	flags.register(command)
	selectsFailed := command.Flags().Bool("failed", false, name+" all failed jobs")
	functionName := command.Flags().String("function", "", "with --failed, only the jobs of this function")
	command.Args = func(_ *cobra.Command, ids []string) error {
		if *functionName == "" && command.Flags().Changed("function") {
			return errors.New("--function is empty; omit it to select the failed jobs of all functions")
		}
		if *selectsFailed == (len(ids) > 0) || *functionName != "" && !*selectsFailed {
			return errors.New("expected either job ids or --failed")
		}
		return nil
	}
	command.RunE = func(command *cobra.Command, ids []string) error {
		target, err := flags.resolve()
		if err == nil && len(ids) == 0 {
			err = visitJobs(command.Context(), target, job.Filter{State: jobstore.Failed, Function: *functionName}, func(listed *job.Description) (bool, error) {
				ids = append(ids, listed.ID)
				return true, nil
			})
		}
		if err != nil {
			return err
		}
		changedCount, err := changeJobs(command.Context(), target, path, slices.Compact(slices.Sorted(slices.Values(ids))))
		fmt.Fprintf(command.OutOrStdout(), "%s %s.\n", pastTense, english.Plural(changedCount, "job", ""))
		return err
	}
	return command
}

// changeJobs continues after an id that the server refuses.
func changeJobs(ctx context.Context, target *serverTarget, path string, ids []string) (changedCount int, _ error) {
	var failures []error
	for batch := range slices.Chunk(ids, job.MaxIDCount) {
		encoded, _ := json.Marshal(batch) // strings always encode
		var causes map[string]string
		body, err := target.sendRequest(ctx, http.MethodPost, path, encoded)
		if err == nil {
			err = errors.Join(json.NewDecoder(body).Decode(&causes), body.Close())
		}
		if err != nil {
			return changedCount, errors.Join(append(failures, describeFailure(err))...)
		}
		changedCount += len(batch) - len(causes)
		for _, id := range slices.Sorted(maps.Keys(causes)) {
			failures = append(failures, fmt.Errorf("job %s: %s", id, causes[id]))
		}
	}
	return changedCount, errors.Join(failures...)
}
