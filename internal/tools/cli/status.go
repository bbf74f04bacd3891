package cli

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"github.com/readset/readset/internal/cluster/health"
	"github.com/readset/readset/internal/cluster/kvclient"
	"github.com/readset/readset/internal/cluster/wire"
)

const (
	// statusTimeout is the default of commands that only ask.
	statusTimeout = 5 * time.Second
	// maxPrintedHolderCount bounds the text output; --json has all holders.
	maxPrintedHolderCount = 10
)

func newStatusCommand() *cobra.Command {
	return newReportCommand("status", "Show the cluster's health, and what holds a frontier back",
		(*adminSession).inspectCluster, func(cluster *health.Cluster) any { return cluster }, printStatus)
}

// newReportCommand returns a command that prints the cluster's health as text, or with --json the
// part of it that selectJSON returns.
func newReportCommand(
	name, summary string, getCluster func(*adminSession) (*health.Cluster, error),
	selectJSON func(*health.Cluster) any, printText func(*adminSession, *health.Cluster) error,
) *cobra.Command {
	command := &cobra.Command{Use: name, Short: summary, Args: cobra.NoArgs}
	isJSON := command.Flags().Bool("json", false, "print JSON")
	return makeAdminCommand(command, statusTimeout, func(session *adminSession, _ []string) error {
		cluster, err := getCluster(session)
		if err != nil {
			return err
		}
		if !*isJSON {
			return printText(session, cluster)
		}
		encoder := json.NewEncoder(command.OutOrStdout())
		encoder.SetIndent("", "  ")
		return encoder.Encode(selectJSON(cluster))
	})
}

func printStatus(session *adminSession, cluster *health.Cluster) error {
	if cluster.IsHealthy {
		session.printLine("Cluster %s is healthy.", cluster.ClusterID)
	} else {
		session.printLine("Cluster %s is degraded:\n  %s", cluster.ClusterID, strings.Join(cluster.Problems, "\n  "))
	}
	if cluster.OracleLeader != "" {
		printRegionSummary(session, cluster)
	}
	session.printLine("")
	return printNodes(session, cluster)
}

func printRegionSummary(session *adminSession, cluster *health.Cluster) {
	session.printLine("Regions: %d, with %s each", cluster.RegionCount, english.Plural(cluster.ReplicationFactor, "replica", ""))
	if cluster.UpgradeBlocker == "" {
		session.printLine("Cluster version: %d", cluster.ClusterVersion)
	} else {
		session.printLine("Cluster version: %d, since %s", cluster.ClusterVersion, cluster.UpgradeBlocker)
	}
	session.printLine("Oracle: %s, at timestamp %d", cluster.OracleLeader, cluster.Timestamp)
	if len(cluster.FrontierHolders) == 0 {
		session.printLine("Frontiers: none is held")
	} else {
		session.printLine("Frontiers are held by:")
	}
	for index, holder := range cluster.FrontierHolders {
		if index == maxPrintedHolderCount {
			session.printLine("  and %d more", len(cluster.FrontierHolders)-index)
			break
		}
		if holder.LagMillis == 0 {
			session.printLine("  %s", holder.Description)
		} else {
			session.printLine("  %s (%d ms)", holder.Description, holder.LagMillis)
		}
	}
}

// printTable aligns lines whose columns are separated by tabs.
func (s *adminSession) printTable(lines []string) error {
	table := tabwriter.NewWriter(s.command.OutOrStdout(), 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, strings.Join(lines, "\n"))
	return table.Flush()
}

// freshSource is the health.Source for answers that an operator acts on.
type freshSource struct{ *kvclient.Client }

func (s freshSource) GetStatus(timeout time.Duration) (*wire.Status, error) {
	return s.GetFreshStatus(timeout)
}

// inspectCluster answers also without a majority of the system region.
func (s *adminSession) inspectCluster() (*health.Cluster, error) {
	cluster, err := health.Inspect(freshSource{s.Client}, s.timeout)
	return cluster, cmp.Or(err, s.command.Context().Err())
}

// getHealth includes the regions, or fails.
func (s *adminSession) getHealth() (*health.Cluster, error) {
	status, err := s.GetStatus(s.timeout)
	if err != nil {
		return nil, err
	}
	return assessRegions(status, s.command.ErrOrStderr()), nil
}

// assessRegions writes a line to warnings if status lacks some regions.
func assessRegions(status *wire.Status, warnings io.Writer) *health.Cluster {
	cluster := health.Assess(status)
	if !cluster.HasAllRegions {
		fmt.Fprintln(warnings, "The list is incomplete: some regions have not reported, and all their replicas may be down.")
	}
	return cluster
}
