package main

import (
	"testing"

	"github.com/readset/readset/readsettest"
)

func TestOnlyTheFirstTruckGetsALoad(t *testing.T) {
	server := readsettest.Start(t, app)
	id, err := readsettest.Mutate[string](server, "loads:post", postArguments{Destination: "Reno", Rate: 2400})
	if err != nil {
		t.Fatal(err)
	}
	for index, truck := range []string{"red", "blue"} {
		isClaimed, err := readsettest.Mutate[bool](server, "loads:claim", claimArguments{ID: id, Truck: truck})
		if expected := index == 0; err != nil || isClaimed != expected {
			t.Errorf("the claim of %s returned %v, %v; expected %v", truck, isClaimed, err, expected)
		}
	}
	if board, err := readsettest.Query[[]Load](server, "loads:board", nil); err != nil || len(board) != 0 {
		t.Errorf("the board is %v, %v; expected no load", board, err)
	}
}
