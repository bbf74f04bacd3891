package history

import (
	"cmp"
	"slices"
	"sort"
)

// Acknowledgment says that a client knew at a time of a commit with a timestamp.
type Acknowledgment struct {
	At        Time
	Timestamp uint64
}

// Acknowledgments increase in both time and timestamp, so each is the newest commit known at its time.
type Acknowledgments []Acknowledgment

// NewAcknowledgments drops the entries of list that an earlier one exceeds. It reorders list.
func NewAcknowledgments(list []Acknowledgment) Acknowledgments {
	slices.SortFunc(list, func(a, b Acknowledgment) int { return cmp.Compare(a.At, b.At) })
	var increasing Acknowledgments
	for _, entry := range list {
		if len(increasing) == 0 || entry.Timestamp > increasing[len(increasing)-1].Timestamp {
			increasing = append(increasing, entry)
		}
	}
	return increasing
}

// ListAcknowledgments returns an entry for each of mutations that has a commit timestamp.
func ListAcknowledgments(mutations []*Mutation) []Acknowledgment {
	var list []Acknowledgment
	for _, mutation := range mutations {
		if mutation.Timestamp != 0 {
			list = append(list, Acknowledgment{At: mutation.AnsweredAt, Timestamp: mutation.Timestamp})
		}
	}
	return list
}

// GetNewestBefore returns the greatest timestamp acknowledged before a time, or 0.
func (a Acknowledgments) GetNewestBefore(time Time) uint64 {
	count := sort.Search(len(a), func(index int) bool { return a[index].At >= time })
	if count == 0 {
		return 0
	}
	return a[count-1].Timestamp
}
