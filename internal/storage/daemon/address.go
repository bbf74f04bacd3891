package daemon

import (
	"fmt"
	"time"

	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/cluster/mesh"
	"github.com/readset/readset/internal/cluster/transport"
	"github.com/readset/readset/internal/cluster/wire"
)

const (
	// addressProbeTimeout ends the probe of a node that cannot reach its own advertised address, as behind some NATs.
	addressProbeTimeout  = time.Second
	addressProbeInterval = 10 * time.Millisecond
)

// checkAdvertisedAddress fails if a storage node other than storeID, which is 0 before the node listens, answers at the
// advertised address. Two processes of one name would take each other's messages, and replace each other's stores without end.
func checkAdvertisedAddress(options Options, storeID uint64, timeout time.Duration) error {
	address := options.Network.Address
	if address == "" || address == options.ListenAddress { // only one process can listen on it
		return nil
	}
	carrier, err := transport.NewTCP(transport.Options{TLS: options.Network.TLS, SourceIP: options.Network.SourceIP})
	if err != nil {
		return err
	}
	network, isOtherStore := mesh.New(host.NewSystem(), carrier, mesh.Options{Address: carrier.GetAddress()}), make(chan bool, 1)
	defer network.Close()
	network.Listen(func(_ string, answers []*wire.Message) {
		select {
		case isOtherStore <- storeID == 0 || answers[0].GetFailure() != nil:
		default:
		}
	})
	query := &wire.Message{RequestId: 1, Body: &wire.Message_ClusterInfoRequest{ClusterInfoRequest: &wire.ClusterInfoRequest{StoreId: storeID}}}
	for deadline := time.Now().Add(timeout); time.Now().Before(deadline) && carrier.GetDialError(address) == nil; {
		network.SendUnmonitored(address, query)
		select {
		case isTaken := <-isOtherStore:
			if isTaken {
				return fmt.Errorf("another storage node answers at --advertise %s; retire this one, or give it an address of its own", address)
			}
			return nil
		case <-time.After(addressProbeInterval):
		}
	}
	return nil
}
