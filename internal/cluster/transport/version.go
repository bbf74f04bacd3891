package transport

import (
	"fmt"
	"strings"

	"github.com/readset/readset/internal/cluster/clusterversion"
)

// checkHelloVersion fails unless this binary supports the version that a peer requires.
func checkHelloVersion(version clusterversion.Version) error {
	switch {
	case version > clusterversion.Latest:
		return fmt.Errorf("%w: the cluster requires version %d, and this binary supports only versions up to %d; upgrade this binary",
			errProtocol, version, clusterversion.Latest)
	case version < clusterversion.Initial:
		return fmt.Errorf("%w: the peer has protocol version %d, and this binary needs at least %d; upgrade the peer",
			errProtocol, version, clusterversion.Initial)
	}
	return nil
}

// RequireVersion refuses the peers that do not support version. It closes their connections, and the connections whose
// peer has yet to name its version. Later hellos carry version, so that an older binary reports why it is refused.
func (t *TCP) RequireVersion(version clusterversion.Version) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if version <= t.requiredVersion {
		return
	}
	t.requiredVersion = version
	for _, connections := range t.connections {
		for _, connection := range connections {
			if connection.maxVersion.Load() < uint32(version) {
				connection.close()
			}
		}
	}
}

// FindOlderProcess returns the connected process that supports the fewest versions, or nil if all support clusterversion.Latest.
func (t *TCP) FindOlderProcess() (oldest *clusterversion.Process) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	lowestVersion := clusterversion.Latest
	for name, connections := range t.connections {
		for _, connection := range connections {
			version := clusterversion.Version(connection.maxVersion.Load())
			if version == 0 || version >= lowestVersion {
				continue
			}
			lowestVersion, oldest = version, &clusterversion.Process{Address: name, MaxVersion: version}
			if strings.HasPrefix(name, clientNamePrefix) { // the socket was attached before maxVersion was stored
				oldest.Address = connection.socket.RemoteAddr().String()
			}
		}
	}
	return oldest
}

func (t *TCP) getRequiredVersion() clusterversion.Version {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.requiredVersion
}

// recordPeerVersion takes the maxVersion in the first frame of a connection.
func (t *TCP) recordPeerVersion(connection *connection, maxVersion clusterversion.Version) error {
	connection.maxVersion.Store(uint32(maxVersion))
	if requiredVersion := t.getRequiredVersion(); maxVersion < requiredVersion {
		return fmt.Errorf("%w: the cluster requires version %d, and the peer supports only versions up to %d; upgrade the peer",
			errProtocol, requiredVersion, maxVersion)
	}
	return nil
}
