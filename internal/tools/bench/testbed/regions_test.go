package testbed

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRandomVotersCoverEveryPlacementThatSpreadsOverZones(t *testing.T) {
	for zoneCount, expectedPlacementCount := range map[uint64]int{1: 6 * 5 * 4, 3: 6 * 4 * 2} {
		status := Status{replicationFactor: 3, storeIDs: map[string]uint64{}, zones: map[string]string{}}
		for id := range uint64(6) {
			address := fmt.Sprint("node", id)
			status.LiveAddresses = append(status.LiveAddresses, address)
			status.storeIDs[address], status.zones[address] = id, fmt.Sprint(id%zoneCount)
		}
		random, placements := rand.New(rand.NewPCG(1, 1)), map[[3]uint64]bool{}
		for range 5000 {
			voters, zones := status.pickVoters(random), map[uint64]bool{}
			for _, id := range voters {
				zones[id%zoneCount] = true
			}
			require.Len(t, zones, int(zoneCount))
			placements[[3]uint64(voters)] = true
		}
		require.Len(t, placements, expectedPlacementCount)
	}
}

func TestOnlySlowStoresMayLeadNothingInABalancedCluster(t *testing.T) {
	const usualRoundTrip, slowRoundTrip = 5 * time.Millisecond, 6 * time.Millisecond
	for name, test := range map[string]struct {
		storeCount, idleCount int
		idleRoundTrip         time.Duration
		isBalanced            bool
	}{
		"slow stores":          {18, 6, slowRoundTrip, true},
		"too many slow stores": {18, 7, slowRoundTrip, false},
		"small cluster":        {15, 1, slowRoundTrip, false},
		"new store":            {18, 1, usualRoundTrip, false},
		"unknown round trip":   {18, 1, 0, false},
	} {
		status := Status{roundTrips: map[string]time.Duration{}}
		for index := range test.storeCount {
			address := fmt.Sprint("node", index)
			status.LiveAddresses = append(status.LiveAddresses, address)
			status.roundTrips[address] = test.idleRoundTrip
			if index >= test.idleCount {
				status.roundTrips[address] = usualRoundTrip
				status.Regions = append(status.Regions, slices.Repeat([]Region{{Leader: address}}, 10)...)
			}
		}
		require.Equal(t, test.isBalanced, status.findLeadershipGap() == "", name)
	}
}
