package aggregate

import (
	"encoding/binary"
	"errors"
	"math"
	"math/big"
)

// ErrCorruptTotal means that a stored total or delta cannot be decoded.
var ErrCorruptTotal = errors.New("corrupt total of an aggregate index")

// Total is a number of rows and the exact sums of their fields, or a change of those. The zero value is empty.
type Total struct {
	Count   int64
	sums    []exactSum
	operand big.Int // scratch space
}

// exactSum is mantissa * 2^exponent. Floating-point addition would depend on the order of the commits, and a removed row would leave its rounding error.
type exactSum struct {
	mantissa big.Int
	exponent int
}

// addToSum adds t.operand * 2^exponent.
func (t *Total) addToSum(sumIndex, exponent int) {
	for len(t.sums) <= sumIndex {
		t.sums = append(t.sums, exactSum{})
	}
	sum := &t.sums[sumIndex]
	switch {
	case t.operand.Sign() == 0:
		return
	case sum.mantissa.Sign() == 0:
		sum.exponent = exponent
	case exponent < sum.exponent:
		sum.mantissa.Lsh(&sum.mantissa, uint(sum.exponent-exponent))
		sum.exponent = exponent
	default:
		t.operand.Lsh(&t.operand, uint(exponent-sum.exponent))
	}
	sum.mantissa.Add(&sum.mantissa, &t.operand)
}

// addNumber requires a finite number.
func (t *Total) addNumber(sumIndex int, number float64) {
	const mantissaBitCount = 53
	fraction, exponent := math.Frexp(number)
	t.operand.SetInt64(int64(fraction * (1 << mantissaBitCount)))
	t.addToSum(sumIndex, exponent-mantissaBitCount)
}

// GetSum returns the number nearest to a sum, which is infinite beyond the range of float64.
func (t *Total) GetSum(sumIndex int) float64 {
	if sumIndex >= len(t.sums) {
		return 0
	}
	exact := new(big.Float).SetInt(&t.sums[sumIndex].mantissa)
	nearest, _ := exact.SetMantExp(exact, t.sums[sumIndex].exponent).Float64()
	return nearest
}

// Encode returns the stored form, or nil if the count and all sums are 0. It has varints: the count, and then for each sum its
// exponent and the length of its mantissa, with the mantissa's sign, followed by the big-endian mantissa.
func (t *Total) Encode() []byte {
	encoded, isZero := binary.AppendVarint(nil, t.Count), t.Count == 0
	for sumIndex := range t.sums {
		sum := &t.sums[sumIndex]
		zeroCount := sum.mantissa.TrailingZeroBits()
		magnitude := t.operand.Rsh(&sum.mantissa, zeroCount).Bytes()
		encoded = binary.AppendVarint(encoded, int64(sum.exponent)+int64(zeroCount))
		encoded = append(binary.AppendVarint(encoded, int64(len(magnitude)*sum.mantissa.Sign())), magnitude...)
		isZero = isZero && len(magnitude) == 0
	}
	if isZero {
		return nil
	}
	return encoded
}

// AddEncoded adds a result of Encode.
func (t *Total) AddEncoded(encoded []byte) error {
	const maxExponent = 1 << 12
	isValid := true
	readNumber := func() int64 {
		number, size := binary.Varint(encoded)
		encoded, isValid = encoded[max(size, 0):], isValid && size > 0
		return number
	}
	if len(encoded) > 0 {
		t.Count += readNumber()
	}
	for sumIndex := 0; len(encoded) > 0; sumIndex++ {
		exponent, signedLength := readNumber(), readNumber()
		length := uint64(max(signedLength, -signedLength))
		if !isValid || length > uint64(len(encoded)) || exponent < -maxExponent || exponent > maxExponent {
			return ErrCorruptTotal
		}
		t.operand.SetBytes(encoded[:length])
		if signedLength < 0 {
			t.operand.Neg(&t.operand)
		}
		t.addToSum(sumIndex, int(exponent))
		encoded = encoded[length:]
	}
	return nil
}
