package protocol

import (
	"bytes"
	"encoding/json"
	"fmt"
	"strconv"
)

const staleField = `,"stale":true`

// AppendResponse appends response as one line, with its newline. Value and Splices are copied
// verbatim, so they must be JSON without a newline. It allocates only for a rare type of line.
func AppendResponse(buffer []byte, response *Response) []byte {
	if !isFrequentType(response.Type) {
		line, err := json.Marshal(*response)
		if err != nil {
			panic(fmt.Sprintf("encode %s response: %v", response.Type, err))
		}
		return append(append(buffer, line...), '\n')
	}
	buffer = append(append(append(buffer, `{"type":"`...), response.Type...), '"')
	buffer = appendIntegerField(buffer, `,"id":`, response.ID)
	buffer = appendIntegerField(buffer, `,"timestamp":`, response.Timestamp)
	if response.IsStale {
		buffer = append(buffer, staleField...)
	}
	buffer = appendIntegerField(buffer, `,"timeMs":`, response.TimeMillis)
	buffer = appendIntegerField(buffer, `,"lagMs":`, response.LagMillis)
	if response.Splices != nil {
		buffer = append(append(buffer, `,"splices":`...), response.Splices...)
	} else if response.Value != nil {
		buffer = append(append(buffer, `,"value":`...), response.Value...)
	}
	return append(buffer, "}\n"...)
}

// frequentTypes are encoded and decoded without reflection, and without scanning their values.
var frequentTypes = [...]string{TypeDelta, TypeUnchanged, TypeReply, TypeResult, TypeHeartbeat}

func isFrequentType(responseType string) bool {
	for _, frequentType := range frequentTypes {
		if responseType == frequentType {
			return true
		}
	}
	return false
}

func appendIntegerField(buffer []byte, prefix string, value uint64) []byte {
	if value == 0 {
		return buffer
	}
	return strconv.AppendUint(append(buffer, prefix...), value, 10)
}

// ParseResponse decodes one line. Value and Splices may alias line, and are not validated.
func ParseResponse(line []byte) (Response, error) {
	if response, ok := parseFrequentResponse(line); ok {
		return response, nil
	}
	var response Response
	if err := json.Unmarshal(line, &response); err != nil {
		return Response{}, fmt.Errorf("decode response: %w", err)
	}
	return response, nil
}

func parseFrequentResponse(line []byte) (response Response, ok bool) {
	rest, hasPrefix := bytes.CutPrefix(line, []byte(`{"type":"`))
	rest, hasSuffix := bytes.CutSuffix(rest, []byte(`}`))
	name, rest, _ := bytes.Cut(rest, []byte(`"`))
	for _, frequentType := range frequentTypes {
		if string(name) == frequentType {
			response.Type = frequentType
		}
	}
	if !hasPrefix || !hasSuffix || response.Type == "" {
		return response, false
	}
	response.ID, rest = cutIntegerField(rest, `,"id":`)
	response.Timestamp, rest = cutIntegerField(rest, `,"timestamp":`)
	rest, response.IsStale = bytes.CutPrefix(rest, []byte(staleField))
	response.TimeMillis, rest = cutIntegerField(rest, `,"timeMs":`)
	response.LagMillis, rest = cutIntegerField(rest, `,"lagMs":`)
	if splices, found := bytes.CutPrefix(rest, []byte(`,"splices":`)); found {
		response.Splices = splices
		return response, true
	}
	if value, found := bytes.CutPrefix(rest, []byte(`,"value":`)); found {
		response.Value = value
		return response, true
	}
	return response, len(rest) == 0
}

// cutIntegerField returns 0 and all of text unless text starts with prefix and an integer.
func cutIntegerField(text []byte, prefix string) (value uint64, rest []byte) {
	if len(text) < len(prefix) || string(text[:len(prefix)]) != prefix {
		return 0, text
	}
	value, rest, ok := cutInteger(text[len(prefix):])
	if !ok {
		return 0, text
	}
	return value, rest
}

// cutInteger parses the leading digits of text, up to the 16 that MaxInteger has.
func cutInteger(text []byte) (value uint64, rest []byte, ok bool) {
	length := 0
	for length < len(text) && length < 16 && text[length]-'0' <= 9 {
		value = value*10 + uint64(text[length]-'0')
		length++
	}
	return value, text[length:], length > 0
}
