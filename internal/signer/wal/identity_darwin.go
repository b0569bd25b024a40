package wal

import "golang.org/x/sys/unix"

func readFileIdentity(descriptor int) (fileIdentity, error) {
	var status unix.Stat_t
	err := unix.Fstat(descriptor, &status)
	return fileIdentity{inode: status.Ino, birthTime: status.Btim.Nano()}, err
}
