package value

import "encoding/base32"

// IDEncoding is the text form of generated ids. It preserves order, and omits the letters that resemble digits.
var IDEncoding = base32.NewEncoding("0123456789abcdefghjkmnpqrstvwxyz").WithPadding(base32.NoPadding)
