package execution

import (
	"net"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/prometheus/procfs"
)

// tcpListenState is TCP_LISTEN in Linux's tables of sockets.
const tcpListenState = 10

// identifyListener returns a value that differs for each socket that listens on address. It is empty if that socket
// is on another machine, or the operating system does not show it.
func identifyListener(address string) string {
	if path, isUnix := strings.CutPrefix(address, "unix://"); isUnix {
		info, err := os.Stat(path)
		if err != nil {
			return ""
		}
		return strconv.FormatInt(info.ModTime().UnixNano(), 10)
	}
	target, addressErr := net.ResolveTCPAddr("tcp", strings.TrimPrefix(address, "tcp://"))
	tables, tablesErr := procfs.NewFS("/proc/self")
	if addressErr != nil || tablesErr != nil {
		return ""
	}
	// A table that cannot be read, such as that of a disabled IPv6, lists no socket.
	ipv4Sockets, _ := tables.NetTCP()  //nolint:staticcheck // The faster netlink is denied by the systemd unit.
	ipv6Sockets, _ := tables.NetTCP6() //nolint:staticcheck // As above.
	isLocal := target.IP == nil || target.IP.IsLoopback() || target.IP.IsUnspecified()
	var inodes []uint64
	for _, socket := range slices.Concat(ipv4Sockets, ipv6Sockets) {
		if socket.St == tcpListenState && socket.LocalPort == uint64(target.Port) &&
			(socket.LocalAddr.Equal(target.IP) || isLocal && socket.LocalAddr.IsUnspecified()) {
			inodes = append(inodes, socket.Inode)
		}
	}
	if len(inodes) == 0 {
		return ""
	}
	return strconv.FormatUint(slices.Min(inodes), 10)
}
