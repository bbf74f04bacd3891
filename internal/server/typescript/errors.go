package typescript

import (
	"errors"
	"fmt"
	"path"
	"regexp"
	"strconv"
	"strings"
	"sync"

	"github.com/go-sourcemap/sourcemap"

	"github.com/readset/readset/internal/protocol/errorcode"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/redact"
	"github.com/readset/readset/internal/server/typescript/quickjs"
)

const (
	opaqueMessage = "the function failed"

	maxApplicationErrorBytes = 1 << 20 // message and data
	maxDetailBytes           = 16 << 10
	maxFrameCount            = 32
)

// prefixError adds context to the message of a *function.Error that is about to be thrown.
func prefixError(err error, format string, arguments ...any) error {
	if cause, isCatchable := errors.AsType[*function.Error](err); isCatchable {
		return &function.Error{Code: cause.Code, Message: fmt.Sprintf(format, arguments...) + cause.Message, Detail: cause.Detail}
	}
	return err
}

// toException returns a *quickjs.Exception for an error that JavaScript may catch, and any other
// error as it is. The stack is that of site, or the current one if site is nil.
func (i *instance) toException(err error, site *quickjs.CallSite) error {
	cause, isCatchable := errors.AsType[*function.Error](err)
	if !isCatchable || i.session != nil && i.session.Err() != nil {
		return err
	}
	stack := quickjs.Undefined
	if site != nil {
		stack = i.vm.NewString(i.vm.FormatCallSite(*site))
	}
	thrown, err := i.callRuntime("createError", i.vm.NewString(cause.Message), stack)
	if err != nil {
		return err
	}
	return i.newHostException(thrown, cause)
}

func (i *instance) newHostException(thrown quickjs.Value, cause *function.Error) error {
	if i.hostErrors == nil {
		i.hostErrors = map[quickjs.Value]*function.Error{}
	}
	i.hostErrors[thrown] = cause
	return &quickjs.Exception{Value: thrown}
}

// explainRunError separates a failure of the function, which is a result, from one that voids the run.
func (i *instance) explainRunError(err error) (*function.Error, error) {
	if voided := i.session.Err(); voided != nil {
		return nil, voided
	}
	if exception, isThrown := errors.AsType[*quickjs.Exception](err); isThrown {
		return i.describeException(exception), nil
	}
	if errors.Is(err, quickjs.ErrPending) {
		return function.NewUsageError("%s %v", i.function.name, err), nil
	}
	if thrown, isThrown := errors.AsType[*function.Error](err); isThrown {
		return thrown, nil
	}
	return nil, err
}

// describeException shows the caller only an ApplicationError, a message of the server's own, or
// else opaqueMessage.
func (i *instance) describeException(exception *quickjs.Exception) *function.Error {
	result := &function.Error{Code: errorcode.FunctionError, Message: opaqueMessage}
	description, err := i.callRuntime("describeError", exception.Value)
	if err != nil {
		result.Detail = "the thrown value could not be converted to a string"
		return result
	}
	parts, _ := description.GetElements()
	detail, message, data := parts[0], parts[1], parts[2]
	text, _ := i.vm.GetString(detail)
	result.Detail = i.module.stacks.mapStack(redact.Abbreviate(text, 4*maxDetailBytes, 4*maxDetailBytes)) // the stack follows the message
	if cause := i.hostErrors[exception.Value]; cause != nil {
		result.Code, result.Message = cause.Code, cause.Message
		result.Detail = strings.TrimSpace(cause.Detail + "\n" + result.Detail)
	}
	if message == quickjs.Undefined {
		return result
	}
	result.IsApplicationError = true
	result.Message, _ = i.vm.GetString(message)
	if data != quickjs.Undefined {
		result.Data, err = i.appendJSON(nil, data, false)
	}
	if size := len(result.Message) + len(result.Data); err != nil || size > maxApplicationErrorBytes {
		result.Message = fmt.Sprintf("the message and data of an ApplicationError must be JSON of at most %d bytes", maxApplicationErrorBytes)
		result.Data = nil
	}
	return result
}

// loadError is an exception in a module's top-level code. Its text starts with the position.
type loadError string

func (e loadError) Error() string { return string(e) }

var firstFramePattern = regexp.MustCompile(`(?m)^    at (?:.* \()?(.+:\d+:\d+)\)?$`)

func (i *instance) explainLoadError(err error) error {
	exception, isThrown := errors.AsType[*quickjs.Exception](err)
	if !isThrown {
		return err
	}
	return i.newLoadError(i.describeException(exception).Detail)
}

func (i *instance) newLoadError(detail string) error {
	position := fmt.Sprintf("module %q", i.module.name)
	if match := firstFramePattern.FindStringSubmatch(detail); match != nil {
		position = match[1]
	}
	return loadError(position + ": " + detail)
}

// stackMapper translates positions in a bundled module to the app's source files.
type stackMapper struct {
	directory    string // of the module, to which its source map's paths are relative
	getSourceMap func() (*sourcemap.Consumer, error)
}

func newStackMapper(source bundledModule) *stackMapper {
	text := source.SourceMap
	return &stackMapper{
		directory:    path.Dir(source.Name),
		getSourceMap: sync.OnceValues(func() (*sourcemap.Consumer, error) { return sourcemap.Parse("", []byte(text)) }),
	}
}

var modulePositionPattern = regexp.MustCompile(regexp.QuoteMeta(moduleFileName) + `:(\d+):(\d+)`)

// mapStack rewrites the frames in text, and drops those that are not in the app's own code.
func (m *stackMapper) mapStack(text string) string {
	var result strings.Builder
	frameCount := 0
	for line := range strings.Lines(text) {
		if strings.HasPrefix(line, "    at ") {
			if frameCount == maxFrameCount {
				continue
			}
			if line = m.mapFrame(line); line != "" {
				frameCount++
			}
		}
		if result.Len() < maxDetailBytes {
			result.WriteString(truncate(line, maxDetailBytes/4))
		}
	}
	return strings.TrimSpace(result.String())
}

func (m *stackMapper) mapFrame(frame string) string {
	match := modulePositionPattern.FindStringSubmatch(frame)
	if match == nil {
		return ""
	}
	sourceMap, err := m.getSourceMap()
	if err != nil {
		return frame
	}
	line, _ := strconv.Atoi(match[1])
	column, _ := strconv.Atoi(match[2])
	file, _, line, column, isMapped := sourceMap.Source(line, column-1)
	if !isMapped || strings.HasPrefix(file, libraryNamespace+":") {
		return ""
	}
	return strings.Replace(frame, match[0], fmt.Sprintf("%s:%d:%d", path.Join(m.directory, file), line, column+1), 1)
}

func truncate(text string, maxBytes int) string {
	if len(text) <= maxBytes {
		return text
	}
	return strings.ToValidUTF8(text[:maxBytes], "") + "...\n"
}
