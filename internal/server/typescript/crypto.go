package typescript

import (
	"encoding/json"
	"errors"

	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/typescript/quickjs"
	"github.com/readset/readset/internal/server/typescript/webcrypto"
)

// applyCrypto implements crypto.subtle for runtime/action/subtle.ts, to which it returns a failure as a string.
func (i *instance) applyCrypto(arguments []quickjs.Value) (quickjs.Value, error) {
	var request webcrypto.Request
	text, err := i.appendJSON(nil, arguments[0], false)
	if err != nil {
		return quickjs.Undefined, err
	}
	if json.Unmarshal(text, &request) != nil {
		return quickjs.Undefined, function.NewUsageError("the format, the hash and the namedCurve of crypto.subtle must be strings")
	}
	for index, target := range []*[]byte{&request.Key, &request.Data, &request.Extra, &request.IV} {
		if *target, err = i.vm.CopyArrayBuffer(arguments[index+1]); err == nil {
			err = i.checkInputSize("crypto.subtle", len(*target), maxEncodedBytes)
		}
		if err != nil {
			return quickjs.Undefined, err
		}
	}
	result, err := request.Apply()
	if failure, isStandard := errors.AsType[*webcrypto.Error](err); isStandard {
		return i.vm.NewString(failure.Name + ":" + failure.Message).Disown(), nil
	} else if err != nil {
		return quickjs.Undefined, i.refuse(function.NewUsageError("crypto.subtle: %v", err))
	}
	if content, isBinary := result.([]byte); isBinary {
		buffer, err := i.vm.NewArrayBuffer(string(content))
		return buffer.Disown(), err
	}
	text, _ = json.Marshal(result) // a boolean or a KeyDescription
	return i.vm.ParseJSON(string(text))
}
