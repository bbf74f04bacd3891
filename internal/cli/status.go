package cli

import (
	"encoding/json"
	"fmt"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"
)

const (
	// statusTimeout is the default of commands that only ask.
	statusTimeout = 5 * time.Second
	// maxPrintedHolderCount bounds the text output; --json has all holders.
	maxPrintedHolderCount = 10
)

func newStatusCommand() *cobra.Command {
	return newReportCommand("status", "Show the cluster's health, and what holds a frontier back",
		func(health *clusterHealth) any { return health }, printStatus)
}

// newReportCommand returns a command that prints the cluster's health as text, or with --json the
// part of it that selectJSON returns.
func newReportCommand(
	name, summary string, selectJSON func(*clusterHealth) any, printText func(*adminSession, *clusterHealth) error,
) *cobra.Command {
	command := &cobra.Command{Use: name, Short: summary, Args: cobra.NoArgs}
	isJSON := command.Flags().Bool("json", false, "print JSON")
	return makeAdminCommand(command, statusTimeout, func(session *adminSession, _ []string) error {
		health, err := session.getHealth()
		if err != nil {
			return err
		}
		if !*isJSON {
			return printText(session, health)
		}
		encoder := json.NewEncoder(command.OutOrStdout())
		encoder.SetIndent("", "  ")
		return encoder.Encode(selectJSON(health))
	})
}

func printStatus(session *adminSession, health *clusterHealth) error {
	if health.IsHealthy {
		session.printLine("Cluster %s is healthy.", health.ClusterID)
	} else {
		session.printLine("Cluster %s is degraded:\n  %s", health.ClusterID, strings.Join(health.Problems, "\n  "))
	}
	session.printLine("Regions: %d, with %d replicas each", health.RegionCount, health.ReplicationFactor)
	session.printLine("Oracle: %s, at timestamp %d", health.OracleLeader, health.Timestamp)
	if len(health.FrontierHolders) == 0 {
		session.printLine("Frontiers: none is held")
	} else {
		session.printLine("Frontiers are held by:")
	}
	for index, holder := range health.FrontierHolders {
		if index == maxPrintedHolderCount {
			session.printLine("  and %d more", len(health.FrontierHolders)-index)
			break
		}
		if holder.LagMillis == 0 {
			session.printLine("  %s", holder.Description)
		} else {
			session.printLine("  %s (%d ms)", holder.Description, holder.LagMillis)
		}
	}
	session.printLine("")
	return printNodes(session, health)
}

// printTable aligns lines whose columns are separated by tabs.
func (s *adminSession) printTable(lines []string) error {
	table := tabwriter.NewWriter(s.command.OutOrStdout(), 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, strings.Join(lines, "\n"))
	return table.Flush()
}
