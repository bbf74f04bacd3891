package cli

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/readset/readset/internal/base/retry"
	"github.com/readset/readset/internal/protocol"
	"github.com/readset/readset/internal/server/bulk"
)

func newChangesCommand() *cobra.Command {
	var (
		flags      targetFlags
		tableNames []string
		from       string
		cluster    string
	)
	command := &cobra.Command{
		Use:   "changes",
		Short: "Print every transaction's changes as JSON Lines, in timestamp order, until interrupted",
		Long: "Print every transaction's changes as JSON Lines, in timestamp order, until interrupted.\n\n" +
			"To resume, pass the \"timestamp\" or \"resolved\" of the last line that you have processed as --from, and its \"cluster\" as --cluster.",
		Example: "  readset changes --table loads\n  readset changes --from 1893456000000000 --cluster 5f0c9a7d31e2b846-90d4e1c2a7b3f658",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			target, err := flags.resolve()
			if err != nil {
				return err
			}
			if command.Flags().Changed("from") && from == "" {
				return errors.New("--from is empty; omit it to start now")
			}
			if cluster != "" && from == "" {
				return errors.New("--cluster needs --from")
			}
			follower := changeFollower{
				target: target, parameters: url.Values{"table": tableNames, "from": {from}, "cluster": {cluster}}, output: cancelableWriter{command.Context(), command.OutOrStdout()},
				onRetry: func(err error) { command.PrintErrln("reconnecting:", err) },
			}
			if err = follower.follow(command.Context()); command.Context().Err() != nil {
				return nil
			}
			return describeFailure(err)
		},
	}
	flags.register(command)
	command.Flags().StringSliceVar(&tableNames, "table", nil, "tables to follow (default: all)")
	command.Flags().StringVar(&from, "from", "", "print the transactions after this time: a timestamp, RFC 3339, or a duration such as -2m (default: now)")
	command.Flags().StringVar(&cluster, "cluster", "", "the \"cluster\" of the line that had --from; any other cluster refuses the position")
	return command
}

// reconnectTimeout is how long a stream that has begun may go without a line.
const reconnectTimeout = 10 * time.Minute

// minStreamIdleTimeout is the silence after which a stream is resumed. A server sends a line each second while storage answers.
// Tests shorten it.
var minStreamIdleTimeout = 3 * time.Second

// changeFollower copies the whole lines of a change stream, and resumes the stream after its last line.
type changeFollower struct {
	target     *serverTarget
	parameters url.Values
	output     io.Writer
	onRetry    func(error)
	lineCount  int
	outputErr  error
	// timeoutCount doubles the idle timeout, since a stream is also silent while it waits for storage.
	timeoutCount int
}

// follow never returns nil.
func (f *changeFollower) follow(ctx context.Context) error {
	for {
		firstLineCount := f.lineCount
		retries := retry.Policy{Timeout: reconnectTimeout, OnRetry: f.onRetry, IsTransient: func(err error) bool {
			return f.lineCount == firstLineCount && f.canResume(err)
		}}
		err := retries.Run(ctx, func() error { return f.copyResponse(ctx) })
		if f.lineCount == firstLineCount || !f.canResume(err) || ctx.Err() != nil {
			return err
		}
		f.onRetry(err)
	}
}

func (f *changeFollower) canResume(err error) bool {
	failure, isRefusal := errors.AsType[*protocol.Error](err)
	return f.lineCount > 0 && f.outputErr == nil && (!isRefusal || failure.IsRetryable)
}

// getIdleTimeout is long until the first line, before which the stream cannot be resumed.
func (f *changeFollower) getIdleTimeout() time.Duration {
	if f.lineCount == 0 {
		return transferIdleTimeout
	}
	return min(minStreamIdleTimeout<<min(f.timeoutCount, 10), transferIdleTimeout)
}

var errStreamIdle = errors.New("the server sent nothing")

// idleReader cancels the request of source if a read exceeds the current timeout.
type idleReader struct {
	source     io.Reader
	cancel     context.CancelCauseFunc
	getTimeout func() time.Duration
}

func (r *idleReader) startTimer() *time.Timer {
	timeout := r.getTimeout()
	return time.AfterFunc(timeout, func() { r.cancel(fmt.Errorf("%w for %v", errStreamIdle, timeout)) })
}

func (r *idleReader) Read(buffer []byte) (int, error) {
	defer r.startTimer().Stop()
	return r.source.Read(buffer)
}

func (f *changeFollower) copyResponse(ctx context.Context) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	startTime, source := time.Now(), &idleReader{cancel: cancel, getTimeout: f.getIdleTimeout}
	defer func() {
		if errors.Is(context.Cause(ctx), errStreamIdle) {
			f.timeoutCount++
		}
	}()
	timer := source.startTimer()
	body, err := f.target.sendRequest(ctx, http.MethodGet, bulk.ChangesPath+"?"+f.parameters.Encode(), nil)
	if timer.Stop(); err != nil {
		return err
	}
	defer body.Close()
	source.source = body
	for lines := bufio.NewReaderSize(source, 1<<16); ; f.lineCount++ {
		text, err := lines.ReadBytes('\n')
		if err != nil {
			return fmt.Errorf("the connection ended: %w", err)
		}
		var line bulk.ChangeLine
		if err := json.Unmarshal(text, &line); err != nil {
			return fmt.Errorf("the stream has an invalid line: %w", err)
		}
		if line.Error != nil {
			return line.Error
		}
		if _, f.outputErr = f.output.Write(text); f.outputErr != nil {
			return f.outputErr
		}
		position := strconv.FormatUint(max(line.Timestamp, line.Resolved), 10)
		if position != f.parameters.Get("from") && time.Since(startTime) > transferIdleTimeout {
			f.timeoutCount = 0
		}
		f.parameters.Set("from", position)
		clusterID, _, _ := strings.Cut(f.parameters.Get("cluster"), "-") // for the lines of 7038974d, which name no cluster
		f.parameters.Set("cluster", cmp.Or(line.Cluster, clusterID))
		f.parameters.Set(bulk.ResumedParameter, "true")
	}
}
