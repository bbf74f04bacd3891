package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/readset/readset/internal/server/redact"
	"github.com/readset/readset/internal/server/variable"
	"github.com/readset/readset/internal/server/variablestore"
)

func newEnvCommand() *cobra.Command {
	set := &cobra.Command{
		Use: "set NAME", Short: "Set a variable to the text on standard input, without its last line break",
		Example: "  readset env set SMS_KEY < sms-key.txt", Args: checkVariableName,
	}
	remove := &cobra.Command{Use: "remove NAME", Short: "Remove a variable", Args: checkVariableName}
	list := &cobra.Command{Use: "list", Short: "List the names of the variables", Args: cobra.NoArgs}
	return newGroupCommand("env", "Set, list and remove the variables that functions read",
		makeEnvCommand(set, setVariable), makeEnvCommand(list, listVariables), makeEnvCommand(remove, removeVariable))
}

// checkVariableName quotes no argument, which may be a value.
func checkVariableName(_ *cobra.Command, arguments []string) error {
	if len(arguments) != 1 || !variablestore.IsValidName(arguments[0]) {
		return errors.New("expected one name of letters, digits and underscores; a value goes on standard input, since other users can see arguments")
	}
	return nil
}

func makeEnvCommand(command *cobra.Command, run func(*cobra.Command, *serverTarget, []string) error) *cobra.Command {
	var flags targetFlags
	flags.register(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		target, err := flags.resolve()
		if err != nil {
			return err
		}
		return run(command, target, arguments)
	}
	return command
}

// callVariableEndpoint decodes the answer into result.
func callVariableEndpoint(ctx context.Context, target *serverTarget, method, name string, value []byte, result any) error {
	body, err := target.sendRequest(ctx, method, variable.Path+"?name="+url.QueryEscape(name), value)
	if err != nil {
		return describeFailure(err)
	}
	return errors.Join(json.NewDecoder(body).Decode(result), body.Close())
}

// readVariableValue reads one line from a terminal, without an echo, and otherwise all of standard input.
func readVariableValue(command *cobra.Command, name string) (string, error) {
	if file, isFile := command.InOrStdin().(*os.File); isFile && term.IsTerminal(int(file.Fd())) {
		command.PrintErrf("Value of %s: ", name)
		defer command.PrintErrln()
		line, err := term.ReadPassword(int(file.Fd()))
		return string(line), err
	}
	content, err := io.ReadAll(io.LimitReader(command.InOrStdin(), variablestore.MaxValueBytes+int64(len("\r\n"))+1))
	if err == nil && len(content) == 0 { // as from a command in a pipe that has failed
		return "", errors.New("standard input is empty; for an empty value, send a line break")
	}
	value, hasLineBreak := strings.CutSuffix(string(content), "\n")
	if hasLineBreak {
		value = strings.TrimSuffix(value, "\r")
	}
	return value, err
}

func setVariable(command *cobra.Command, target *serverTarget, arguments []string) error {
	name := arguments[0]
	value, err := readVariableValue(command, name)
	switch {
	case err != nil:
		return err
	case len(value) > variablestore.MaxValueBytes:
		return fmt.Errorf("the value exceeds the limit of %d bytes", variablestore.MaxValueBytes)
	}
	if err := callVariableEndpoint(command.Context(), target, http.MethodPut, name, []byte(value), new(variable.Change)); err != nil {
		return err
	}
	if value != "" && len(value) < redact.MinValueBytes {
		command.PrintErrf("A value of under %d bytes is not redacted in logs and errors.\n", redact.MinValueBytes)
	}
	_, err = fmt.Fprintf(command.OutOrStdout(), "Set %s.\n", name)
	return err
}

func removeVariable(command *cobra.Command, target *serverTarget, arguments []string) error {
	var change variable.Change
	if err := callVariableEndpoint(command.Context(), target, http.MethodDelete, arguments[0], nil, &change); err != nil {
		return err
	}
	if !change.HasExisted {
		return fmt.Errorf("there is no variable %s", arguments[0])
	}
	_, err := fmt.Fprintf(command.OutOrStdout(), "Removed %s.\n", arguments[0])
	return err
}

func listVariables(command *cobra.Command, target *serverTarget, _ []string) error {
	var names []string
	if err := callVariableEndpoint(command.Context(), target, http.MethodGet, "", nil, &names); err != nil {
		return err
	}
	if len(names) == 0 {
		command.PrintErrln("No variable is set.")
		return nil
	}
	_, err := fmt.Fprintln(command.OutOrStdout(), strings.Join(names, "\n"))
	return err
}
