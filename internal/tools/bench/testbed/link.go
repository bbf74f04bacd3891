package testbed

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"net/netip"
	"os"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidwall/btree"
	"golang.org/x/sys/unix"
)

const (
	tunnelName = "bench0"
	tunnelMTU  = 1500
	// maxQueueDelay is the buffer of a link with a limited rate. Packets beyond it are dropped.
	maxQueueDelay = 100 * time.Millisecond
	// releaseInterval is the precision of delays. The runtime's timers have about 1 ms.
	releaseInterval = 100 * time.Microsecond
	// queueCount threads release packets. A write runs the kernel's receive path, so one manages only about 60,000 a second.
	queueCount = 4
)

// AllHosts covers the nodes and the clients of a cluster with Options.HasOwnAddresses.
var AllHosts = netip.MustParsePrefix("127.0.0.0/8")

// AnyPeer also covers a socket that has no address yet.
var AnyPeer = netip.MustParsePrefix("0.0.0.0/0")

// GetHosts returns the address of n.
func (n *Node) GetHosts() netip.Prefix { return netip.PrefixFrom(netip.MustParseAddr(n.getIP()), 32) }

// LinkConditions apply to each direction of a link.
type LinkConditions struct {
	// Each packet gets Delay and a uniform part of Jitter, and so may pass an earlier one.
	Delay, Jitter time.Duration
	LossFraction  float64
	BitsPerSecond float64 // 0 is unlimited
}

// linkModel decides when the packets of one direction arrive.
type linkModel struct {
	LinkConditions
	random    *rand.Rand
	idleAfter time.Duration
}

func (m *linkModel) schedulePacket(now time.Duration, byteCount int) (arrival time.Duration, isDropped bool) {
	if m.random.Float64() < m.LossFraction || m.idleAfter-now > maxQueueDelay {
		return 0, true
	}
	m.idleAfter = max(m.idleAfter, now)
	if m.BitsPerSecond > 0 {
		m.idleAfter += time.Duration(float64(8*byteCount) / m.BitsPerSecond * float64(time.Second))
	}
	return m.idleAfter + m.Delay + time.Duration(m.random.Float64()*float64(m.Jitter)), false
}

type packet struct {
	arrival time.Duration
	number  int64
	bytes   []byte
}

// tunnel returns the packets that are routed into a TUN device to the kernel, after their delay. The netem
// queueing discipline would do the same, but many kernels lack it.
type tunnel struct {
	device      *os.File
	startTime   time.Time
	queues      [queueCount]*btree.BTreeG[packet] // all packets of a connection take the same one
	packetCount atomic.Int64
	isClosed    atomic.Bool
}

// ImpairLinks applies conditions to the packets between hosts and peers, but for those of 127.0.0.1, which reads the
// nodes' metrics and status. restore fails if there was no such packet, since the fault then tested nothing.
func ImpairLinks(ctx context.Context, hosts, peers netip.Prefix, conditions LinkConditions) (restore func() error, err error) {
	device, err := openTunnelDevice()
	if err != nil {
		return nil, fmt.Errorf("create the TUN device that slow links need: %w", err)
	}
	t := &tunnel{device: device, startTime: time.Now()}
	// A thread keeps its processor during a short sleep, so with few processors none would be left to read the device.
	processorCount := runtime.GOMAXPROCS(runtime.GOMAXPROCS(0) + queueCount)
	var running sync.WaitGroup
	for index := range t.queues {
		t.queues[index] = btree.NewBTreeG(func(a, b packet) bool {
			return a.arrival < b.arrival || a.arrival == b.arrival && a.number < b.number
		})
		running.Go(func() { t.releasePackets(t.queues[index]) })
	}
	running.Go(func() { t.queuePackets(hosts, conditions) })
	closeTunnel := func() {
		t.isClosed.Store(true)
		_ = device.Close()
		running.Wait()
		runtime.GOMAXPROCS(processorCount)
	}
	// The rule of priority 0, which delivers all loopback addresses directly, gives way to these.
	rules := []string{
		"pref 1 iif " + tunnelName + " lookup local", "pref 2 from 127.0.0.1 lookup local", "pref 3 to 127.0.0.1 lookup local",
		fmt.Sprintf("pref 4 from %s to %s lookup 100", hosts, peers), fmt.Sprintf("pref 5 from %s to %s lookup 100", peers, hosts), "pref 6 lookup local",
	}
	if err := errors.Join(
		runIPCommands(ctx, "", fmt.Sprintf("link set %s mtu %d txqueuelen 10000 up", tunnelName, tunnelMTU),
			"route add default dev "+tunnelName+" src 127.0.0.1 table 100"),
		runIPCommands(ctx, "rule add ", rules...), runIPCommands(ctx, "rule delete ", "pref 0"),
	); err != nil {
		closeTunnel()
		return nil, err
	}
	return func() error {
		defer closeTunnel()
		ctx := context.WithoutCancel(ctx)
		err := errors.Join(runIPCommands(ctx, "rule add ", "pref 0 lookup local"), runIPCommands(ctx, "rule delete ", rules...))
		time.Sleep(maxQueueDelay + conditions.Delay + conditions.Jitter) // for the queued packets
		if err == nil && t.packetCount.Load() == 0 {
			err = errors.New("no packet crossed the impaired links")
		}
		return err
	}, nil
}

func runIPCommands(ctx context.Context, prefix string, commands ...string) error {
	for _, command := range commands {
		if _, err := runNetworkTool(ctx, "ip", strings.Fields(prefix+command)...); err != nil {
			return err
		}
	}
	return nil
}

// openTunnelDevice returns a device that accepts loopback addresses, and exists until it is closed.
func openTunnelDevice() (*os.File, error) {
	if !HasOwnNetwork() {
		return nil, errSharedNetwork
	}
	request, err := unix.NewIfreq(tunnelName)
	if err != nil {
		return nil, err
	}
	descriptor, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC|unix.O_NONBLOCK, 0)
	if err != nil {
		return nil, err
	}
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	err = unix.IoctlIfreq(descriptor, unix.TUNSETIFF, request)
	for setting, value := range map[string]string{
		tunnelName + "/route_localnet": "1", tunnelName + "/accept_local": "1", tunnelName + "/rp_filter": "0", "all/rp_filter": "0",
	} {
		err = errors.Join(err, os.WriteFile("/proc/sys/net/ipv4/conf/"+setting, []byte(value), 0))
	}
	if err != nil {
		return nil, errors.Join(err, unix.Close(descriptor))
	}
	return os.NewFile(uintptr(descriptor), tunnelName), nil
}

func (t *tunnel) queuePackets(hosts netip.Prefix, conditions LinkConditions) {
	const sourceOffset, portsOffset, portsEnd = 12, 20, 24
	random := rand.New(rand.NewPCG(rand.Uint64(), 0))
	outbound, inbound := &linkModel{LinkConditions: conditions, random: random}, &linkModel{LinkConditions: conditions, random: random}
	for buffer := make([]byte, tunnelMTU); ; {
		byteCount, err := t.device.Read(buffer)
		if err != nil {
			return
		}
		if byteCount < portsEnd || buffer[0]>>4 != 4 {
			continue
		}
		model, number := inbound, t.packetCount.Add(1)
		if hosts.Contains(netip.AddrFrom4([4]byte(buffer[sourceOffset:]))) {
			model = outbound
		}
		if arrival, isDropped := model.schedulePacket(time.Since(t.startTime), byteCount); !isDropped {
			queue := t.queues[crc32.ChecksumIEEE(buffer[portsOffset:portsEnd])%queueCount]
			queue.Set(packet{arrival, number, append([]byte(nil), buffer[:byteCount]...)})
		}
	}
}

func (t *tunnel) releasePackets(queue *btree.BTreeG[packet]) {
	raw, _ := t.device.SyscallConn() // it fails only for a nil file
	for !t.isClosed.Load() {
		if next, exists := queue.Min(); !exists || next.arrival > time.Since(t.startTime) {
			_ = unix.Nanosleep(&unix.Timespec{Nsec: releaseInterval.Nanoseconds()}, nil) // a signal only shortens it
			continue
		}
		next, _ := queue.PopMin()
		// File.Write would admit one thread at a time. A failure is one more lost packet.
		_ = raw.Control(func(descriptor uintptr) { _, _ = unix.Write(int(descriptor), next.bytes) })
	}
}
