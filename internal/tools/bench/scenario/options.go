// Package scenario runs the dispatch workload in its variants, and reports on each run.
package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"github.com/readset/readset/internal/tools/bench/affinity"
	"github.com/readset/readset/internal/tools/bench/generator"
	"github.com/readset/readset/internal/tools/bench/target"
	"github.com/readset/readset/internal/tools/bench/testbed"
	"github.com/readset/readset/internal/tools/bench/workload"
)

const (
	districtsAtFullScale    = 100
	storageNodesAtFullScale = 60
	// A process can usually open 20,000 files.
	socketsPerServer = 12_000
	socketsPerWorker = 8_000
)

// MutationTransports lists the values of Options.MutationTransport.
var MutationTransports = []string{generator.OwnSocket, generator.SharedSockets, generator.HTTP}

// QueryStyles lists the values of Options.Queries.
var QueryStyles = []string{"copied", "computed"}

// Options are common to all scenarios. A zero count selects the default for the scale.
type Options struct {
	Scale          float64
	Functions      string // "go" or "typescript"
	Queries        string // one of QueryStyles; empty means the first
	Seed           uint64
	Ramp, Warmup   time.Duration
	SocketCount    int
	SampleFraction float64
	// These are as in generator.Config.
	MutationTransport                     string
	HasAffinity                           bool
	HasInexactLabels, LacksRequestRecords bool
	CheckpointsPerTruck                   int
	SettleTimeout                         time.Duration
	RegionLayout                          string // one of testbed.Layouts; empty selects the scenario's default
	EmptyRegionCount                      int
	ProfileDirectory                      string
	Pinning                               affinity.Pinning

	// The cluster that the run starts if URLs is empty.
	StorageNodeCount, ServerCount int
	DataDirectory                 string // kept after the run; a temporary one if empty
	ServerExecutable              string // see testbed.Options.Executable

	// A cluster that already serves the app.
	URLs             []string
	StorageAddresses []string // for splitting regions; may be empty
	CertsDirectory   string   // for StorageAddresses, if those nodes use TLS
	StorageURLs      []string // for the storage nodes' metrics; may be empty
	Credentials      target.Credentials

	WorkerCount int
	// WorkerAddress is where workers on other machines connect. If it is empty, the run starts its own.
	WorkerAddress string

	Logger *slog.Logger
}

func (o *Options) getDistrictCount() int { return int(math.Round(o.Scale * districtsAtFullScale)) }

// ConvertToScale returns the scale of a number of districts.
func ConvertToScale(districtCount int) float64 { return float64(districtCount) / districtsAtFullScale }

// CountDistricts is the inverse of ConvertToScale.
func CountDistricts(scale float64) (int, error) {
	count := (&Options{Scale: scale}).getDistrictCount()
	if count < 1 || count > 999 || math.Abs(scale-ConvertToScale(count)) > 1e-8 {
		return 0, fmt.Errorf("scale is %g; it must be a multiple of 0.01 from 0.01 to 9.99", scale)
	}
	return count, nil
}

// applyDefaults validates the options and fills in their zero counts.
func (o *Options) applyDefaults(herdSocketCount int) error {
	districtCount, err := CountDistricts(o.Scale)
	switch {
	case err != nil:
		return err
	case !slices.Contains([]string{"go", "typescript"}, o.Functions):
		return fmt.Errorf("--functions is %q; it must be go or typescript", o.Functions)
	case o.Queries != "" && !slices.Contains(QueryStyles, o.Queries):
		return checkChoices("--queries", []string{o.Queries}, QueryStyles)
	case o.RegionLayout != "" && !slices.Contains(testbed.Layouts, o.RegionLayout):
		return checkChoices("--regions", []string{o.RegionLayout}, testbed.Layouts)
	case o.SocketCount != 0 && (o.SocketCount < districtCount || o.SocketCount > districtCount*workload.UserCount):
		return fmt.Errorf("--sockets is %d; at this scale it must be from %d to %d", o.SocketCount, districtCount, districtCount*workload.UserCount)
	case o.MutationTransport != "" && !slices.Contains(MutationTransports, o.MutationTransport):
		return checkChoices("--mutation-transport", []string{o.MutationTransport}, MutationTransports)
	case !(o.SampleFraction >= 0 && o.SampleFraction <= 1):
		return fmt.Errorf("--sample is %g; it must be from 0 to 1", o.SampleFraction)
	case min(o.CheckpointsPerTruck, o.EmptyRegionCount, o.StorageNodeCount, o.ServerCount, o.WorkerCount) < 0 || min(o.Ramp, o.Warmup) < 0:
		return errors.New("--preload, --empty-regions, --storage-nodes, --subscription-servers, --workers, --ramp and --warmup must not be negative")
	case len(o.URLs) > 0 && (o.Credentials.AdminToken == "" || o.Credentials.JWTSecret == ""):
		return errors.New("--urls needs the cluster's secrets in READSET_ADMIN_TOKEN and READSET_JWT_SECRET")
	case o.WorkerAddress != "" && (len(o.URLs) == 0 || o.WorkerCount == 0):
		return errors.New("--listen-for-workers needs --urls and --workers")
	}
	o.applyDefaultSeed()
	o.SocketCount = o.getSocketCount()
	setDefault(&o.StorageNodeCount, max(3, divideUp(districtCount*storageNodesAtFullScale, districtsAtFullScale)))
	setDefault(&o.ServerCount, o.getDefaultServerCount(herdSocketCount))
	setDefault(&o.WorkerCount, divideUp(o.SocketCount+herdSocketCount, socketsPerWorker))
	return nil
}

func (o *Options) applyDefaultSeed() { setDefault(&o.Seed, rand.Uint64N(1<<53)) }

func (o *Options) getSocketCount() int {
	return cmp.Or(o.SocketCount, o.getDistrictCount()*workload.UserCount)
}

func (o *Options) getDefaultServerCount(herdSocketCount int) int {
	return max(2, divideUp(o.getSocketCount()+herdSocketCount, socketsPerServer))
}

func (o *Options) makeFleet(herdSize int) workload.Fleet {
	fleet := workload.Fleet{Seed: o.Seed, DistrictCount: o.getDistrictCount(), CheckpointsPerTruck: o.CheckpointsPerTruck, HerdSize: herdSize}
	fleet.HasComputedQueries = o.Queries == "computed"
	if len(o.URLs) > 0 {
		// The cluster may hold the rows of earlier runs, with any seed.
		fleet.IDPrefix = strconv.FormatInt(time.Now().Unix()%(36*36*36*36), 36) + "-"
	}
	return fleet
}

func setDefault[T comparable](field *T, value T) {
	var zero T
	if *field == zero {
		*field = value
	}
}

func divideUp(dividend, divisor int) int { return (dividend + divisor - 1) / divisor }
