package wal

import "golang.org/x/sys/unix"

func readFileIdentity(descriptor int) (fileIdentity, error) {
	var status unix.Statx_t
	if err := unix.Statx(descriptor, "", unix.AT_EMPTY_PATH, unix.STATX_INO|unix.STATX_BTIME, &status); err != nil {
		return fileIdentity{}, err
	}
	identity := fileIdentity{inode: status.Ino}
	if status.Mask&unix.STATX_BTIME != 0 {
		identity.birthTime = status.Btime.Sec*1e9 + int64(status.Btime.Nsec)
	}
	return identity, nil
}
