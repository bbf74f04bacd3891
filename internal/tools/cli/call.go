package cli

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/spf13/cobra"

	"github.com/readset/readset/client"
	"github.com/readset/readset/internal/base/retry"
	"github.com/readset/readset/internal/protocol"
	"github.com/readset/readset/internal/protocol/errorcode"
	"github.com/readset/readset/internal/server"
)

// callFlags are the flags of the commands that call a function.
type callFlags struct {
	targetFlags
	tokenFile string
}

func (f *callFlags) register(command *cobra.Command) {
	f.targetFlags.register(command)
	command.Flags().StringVar(&f.tokenFile, "token-file", "", "file with a JWT to call as (default: READSET_TOKEN, or call as the admin)")
	command.Args = cobra.RangeArgs(1, 2)
}

// prepareCall returns the server and the function's arguments.
func (f *callFlags) prepareCall(command *cobra.Command, positional []string) (*serverTarget, json.RawMessage, error) {
	arguments := []byte("{}")
	var err error
	if len(positional) == 2 && positional[1] == "-" {
		arguments, err = io.ReadAll(io.LimitReader(command.InOrStdin(), protocol.MaxRequestBytes+1))
	} else if len(positional) == 2 {
		arguments = []byte(positional[1])
	}
	if err = cmp.Or(err, json.Unmarshal(arguments, new(map[string]json.RawMessage))); err != nil {
		return nil, nil, fmt.Errorf(`the arguments must be a JSON object, such as '{"id": "a"}': %w`, err)
	}
	target, err := f.resolve()
	if err != nil {
		return nil, nil, err
	}
	token, err := readSecret(f.tokenFile, tokenVariable)
	target.token = cmp.Or(token, target.token)
	return target, arguments, err
}

func newRunCommand() *cobra.Command {
	var flags callFlags
	var timeout time.Duration
	command := &cobra.Command{
		Use:     "run FUNCTION [JSON]",
		Short:   "Call a query, mutation or action and print its value",
		Long:    "Call a query, mutation or action and print its value. With - for JSON, the arguments are read from standard input.",
		Example: `  readset run loads:claim '{"id": "load-1", "truck": "truck-7"}'`,
		RunE: func(command *cobra.Command, positional []string) error {
			target, arguments, err := flags.prepareCall(command, positional)
			if err != nil {
				return err
			}
			ctx, cancel := context.WithTimeout(command.Context(), timeout)
			defer cancel()
			target.retryTimeout = timeout
			value, err := runFunction(ctx, target, positional[0], arguments)
			if err != nil {
				return describeFailure(err)
			}
			var indented bytes.Buffer
			if err := json.Indent(&indented, value, "", "  "); err != nil {
				return err
			}
			_, err = fmt.Fprintln(command.OutOrStdout(), &indented)
			return err
		},
	}
	flags.register(command)
	command.Flags().DurationVar(&timeout, "timeout", 30*time.Second, "how long to keep retrying")
	return command
}

func runFunction(ctx context.Context, target *serverTarget, name string, arguments json.RawMessage) (json.RawMessage, error) {
	body, err := target.sendRequest(ctx, http.MethodGet, server.GetFunctionPath(name), nil)
	if err != nil {
		return nil, err
	}
	var description server.FunctionDescription
	if err := errors.Join(json.NewDecoder(body).Decode(&description), body.Close()); err != nil {
		return nil, err
	}
	request := callBody{Call: protocol.Call{Function: name, Arguments: arguments}}
	if description.Kind != protocol.TypeQuery {
		request.RequestID = protocol.NewRequestID()
	}
	return postCall(ctx, target, "/v1/"+description.Kind, request)
}

type callBody struct {
	protocol.Call
	RequestID string `json:"requestId,omitempty"`
}

// postCall repeats a call until it has an answer. It uses no WebSocket, which a proxy may not forward.
func postCall(ctx context.Context, target *serverTarget, path string, request callBody) (json.RawMessage, error) {
	var encoded bytes.Buffer
	encoder := json.NewEncoder(&encoded)
	encoder.SetEscapeHTML(false) // escapes would count toward the limit of the arguments
	if err := encoder.Encode(request); err != nil {
		return nil, err
	}
	retries := retry.Policy{Timeout: target.retryTimeout, IsTransient: func(err error) bool {
		refused, isRefused := errors.AsType[*refusal](err)
		return !isRefused || refused.cause.IsRetryable && !refused.isStored
	}}
	var reply protocol.Response
	isInDoubt := false
	err := retries.Run(ctx, func() error {
		body, err := target.sendOnce(ctx, http.MethodPost, path, encoded.Bytes())
		if err == nil {
			err = errors.Join(json.NewDecoder(body).Decode(&reply), body.Close())
		}
		refused, isRefused := errors.AsType[*refusal](err)
		isInDoubt = !isRefused || refused.cause.Code == errorcode.OutcomeUnknown || isInDoubt && !refused.isStored
		return err
	})
	if err != nil && isInDoubt && path == protocol.ActionPath {
		return nil, fmt.Errorf("%w: %w", protocol.NewError(errorcode.OutcomeUnknown, "action %s may have had effects, or may still be running", request.Function), err)
	}
	if err != nil && isInDoubt && request.RequestID != "" {
		unknown := protocol.NewError(errorcode.OutcomeUnknown, "mutation %s with requestId %s may have committed", request.Function, request.RequestID)
		return nil, fmt.Errorf("%w: %w", unknown, err)
	}
	return reply.Value, err
}

func newWatchCommand() *cobra.Command {
	var flags callFlags
	var minInterval time.Duration
	command := &cobra.Command{
		Use:     "watch FUNCTION [JSON]",
		Short:   "Subscribe to a query and print each result",
		Long:    `Subscribe to a query and print each result as a line of JSON: {"value", "timestamp"}.`,
		Example: `  readset watch loads:board '{"depot": "chicago"}'`,
		RunE: func(command *cobra.Command, positional []string) error {
			target, arguments, err := flags.prepareCall(command, positional)
			if err != nil {
				return err
			}
			ctx, cancel := context.WithCancelCause(command.Context())
			defer cancel(nil)
			connection, err := target.connect(cancel)
			if err != nil {
				return err
			}
			defer connection.Close()
			if _, err = connection.Subscribe(positional[0], arguments, func(update client.Update) {
				if err := printUpdate(command, update); err != nil {
					cancel(err)
				}
			}, client.WithMinInterval(minInterval)); err != nil {
				return err
			}
			if <-ctx.Done(); command.Context().Err() != nil {
				return nil
			}
			return context.Cause(ctx)
		},
	}
	flags.register(command)
	command.Flags().DurationVar(&minInterval, "min-interval", 0, "least time between two results, up to 1h")
	return command
}

func printUpdate(command *cobra.Command, update client.Update) (err error) {
	switch update.Kind {
	case client.Changed:
		_, err = fmt.Fprintf(command.OutOrStdout(), "{\"value\":%s,\"timestamp\":%d}\n", update.Value, update.Timestamp)
	case client.Thrown, client.Failed:
		command.PrintErrln(describeFailure(update.Err))
	case client.Stale:
		command.PrintErrln("stale: the result is not advancing; waiting for the server")
	case client.Ended:
		err = describeFailure(update.Err)
	}
	return err
}
