package cli

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/readset/readset/internal/cluster/health"
	"github.com/readset/readset/internal/cluster/kvclient"
	"github.com/readset/readset/internal/cluster/wire"
	"github.com/readset/readset/internal/server/catalog"
	"github.com/readset/readset/internal/server/schema"
)

func newRegionCommand() *cobra.Command {
	return newGroupCommand("region", "List, split, merge and move regions",
		newReportCommand("list", "List the regions in key order",
			(*adminSession).getHealth, func(cluster *health.Cluster) any { return cluster.Regions }, printRegions),
		newRegionSplitCommand(),
		newRegionMergeCommand(),
		newRegionMoveCommand(),
	)
}

func printRegions(session *adminSession, cluster *health.Cluster) error {
	lines := []string{"ID\tSIZE\tWRITES/S\tLEADER\tVOTERS\tSTARTS IN\tSTART KEY"}
	// The list matters most during an outage, when the schema may be unreadable.
	tables := &schema.Schema{}
	if cluster.UnavailableRegionCount == 0 {
		if current, err := catalog.ReadSchema(session); err == nil {
			tables = current
		}
	}
	for _, region := range cluster.Regions {
		lines = append(lines, fmt.Sprintf("%d\t%s\t%.0f\t%s\t%s\t%s\t%s", region.ID, humanize.IBytes(region.ByteCount),
			region.WritesPerSecond, cmp.Or(region.Leader, "none"), strings.Join(region.Voters, ","),
			describeKeyOwner(tables, region.Start), region.StartKey))
	}
	return session.printTable(lines)
}

// describeKeyOwner names the index that contains a region's start key.
func describeKeyOwner(tables *schema.Schema, key []byte) string {
	if len(key) == 0 {
		return "(oracle)"
	}
	for _, table := range tables.Tables {
		for _, index := range append([]*schema.Index{table.Primary}, table.Indexes...) {
			if index.GetSpan().Contains(key) {
				return table.Name + "." + index.Name
			}
		}
	}
	return "-"
}

// getRegion looks up the region whose id is in text.
func (s *adminSession) getRegion(text string) (*wire.Status, *wire.Region, error) {
	id, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		return nil, nil, fmt.Errorf("REGION must be an id from \"readset region list\", got %q", text)
	}
	status, err := s.GetStatus(min(s.timeout, statusTimeout))
	if err != nil {
		return nil, nil, err
	}
	report := kvclient.FindRegion(status, id)
	if report == nil {
		return nil, nil, fmt.Errorf("there is no region %d; see \"readset region list\"", id)
	}
	return status, report.Region, nil
}

func newRegionMergeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "merge REGION...",
		Short: "Merge each region into the region before it in key order, which undoes a split",
		Args:  cobra.MinimumNArgs(1),
	}
	return makeAdminCommand(command, 30*time.Minute, func(session *adminSession, arguments []string) error {
		var regionIDs []uint64
		for _, text := range arguments {
			_, region, err := session.getRegion(text)
			if err != nil {
				return err
			}
			if !slices.Contains(regionIDs, region.Id) {
				regionIDs = append(regionIDs, region.Id)
			}
		}
		for _, regionID := range regionIDs {
			if err := session.MergeRegion(regionID, session.getRemainingTimeout()); err != nil {
				return err
			}
			session.printLine("Region %d has merged into the region before it.", regionID)
		}
		return nil
	})
}

func newRegionMoveCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "move REGION [--to NODE,NODE,NODE] [--leader NODE]",
		Short: "Move the replicas or the leadership of a region; balancing leaves it alone for ten minutes",
		Args:  cobra.ExactArgs(1),
	}
	voterNames := command.Flags().StringSlice("to", nil, "addresses or store ids of all nodes that have a replica afterwards")
	leaderName := command.Flags().String("leader", "", "address or store id of the node that leads afterwards")
	command.MarkFlagsOneRequired("to", "leader")
	return makeAdminCommand(command, 30*time.Minute, func(session *adminSession, arguments []string) error {
		status, region, err := session.getRegion(arguments[0])
		if err != nil {
			return err
		}
		voters, err := chooseVoters(status.Info, region, *voterNames)
		if err != nil {
			return err
		}
		var leader *wire.StoreRecord
		if *leaderName != "" {
			if leader, err = findStore(status.Info, *leaderName); err != nil {
				return fmt.Errorf("--leader: %w", err)
			}
			if !slices.Contains(voters, leader.Id) || leader.State != wire.StoreRecord_ACTIVE {
				return fmt.Errorf("--leader %s must be an active node with a replica of region %d; see --to", leader.Address, region.Id)
			}
		}
		if len(*voterNames) == 0 {
			voters = nil
		}
		if err := session.MoveRegion(region.Id, voters, leader.GetId(), session.getRemainingTimeout()); err != nil {
			return err
		}
		session.printLine("Region %d has moved.", region.Id)
		return nil
	})
}

// chooseVoters returns the store ids of names, or of the region's current replicas if there are no names.
func chooseVoters(info *wire.ClusterInfo, region *wire.Region, names []string) ([]uint64, error) {
	var voters []uint64
	if len(names) == 0 {
		for _, replica := range region.Replicas {
			voters = append(voters, replica.StoreId)
		}
		if len(voters) != int(info.ReplicationFactor) {
			return nil, fmt.Errorf("the replicas of region %d are changing: try again, or name them with --to", region.Id)
		}
		return voters, nil
	}
	for _, name := range names {
		store, err := findStore(info, name)
		if err != nil {
			return nil, fmt.Errorf("--to: %w", err)
		}
		if store.State == wire.StoreRecord_DECOMMISSIONING {
			return nil, fmt.Errorf("--to: node %s is being decommissioned", store.Address)
		}
		voters = append(voters, store.Id)
	}
	slices.Sort(voters)
	if voters = slices.Compact(voters); len(voters) != int(info.ReplicationFactor) {
		return nil, fmt.Errorf("--to must name %d different nodes, got %d", info.ReplicationFactor, len(voters))
	}
	return voters, nil
}
