package value

// KindSet is a set of kinds, with the bit 1<<kind for each.
type KindSet uint8

// Has reports whether kind is in the set.
func (s KindSet) Has(kind Kind) bool { return s&(1<<kind) != 0 }
