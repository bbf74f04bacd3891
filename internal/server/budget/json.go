package budget

// The memory that a call needs for each part of its arguments.
const (
	// The text is read into a buffer, copied from the request, made canonical, and decoded for the validator and the function.
	bytesPerByte   = 5
	bytesPerObject = 352 // the smallest map
	bytesPerName   = 48
	bytesPerValue  = 64 // an interface, what it points to, and the growth of its array or map
)

// EstimateParsedBytes returns the memory needed to run a function with text as its arguments. That
// depends on the shape far more than on the length: an empty object has 2 bytes, and its map 336.
// text need not be valid JSON.
func EstimateParsedBytes(text []byte) int {
	byteCount, isInString := bytesPerByte*len(text), false
	for index := 0; index < len(text); index++ {
		switch character := text[index]; {
		case character == '"':
			isInString = !isInString
		case character == '\\':
			index++
		case isInString:
		case character == '{':
			byteCount += bytesPerObject
		case character == ':':
			byteCount += bytesPerName
		case character == ',' || character == '[':
			byteCount += bytesPerValue
		}
	}
	return byteCount
}
