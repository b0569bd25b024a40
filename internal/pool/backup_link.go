package pool

import (
	"context"

	"github.com/haltsafe/haltsafe/internal/lane"
	"github.com/haltsafe/haltsafe/internal/platform/durable"
	"github.com/haltsafe/haltsafe/internal/stream/streamlog"
)

const (
	// maxQueuedBackupBytes bounds the requests that wait for the disk. Their origins time out on what is discarded.
	maxQueuedBackupBytes = 32 << 20
	// otherSiteFileName is an empty file that exists while the node knows another site.
	otherSiteFileName = "other-site"
)

type queuedBackup struct {
	lane.BackupRequest
	finish func(lastKey streamlog.Key, isRefused bool)
}

// backupQueue is the part of a laneLink that implements lane.BackupPool.
type backupQueue struct {
	backupRequests []queuedBackup
	backupBytes    int
	// lastKey is that of the last local record, and confirmedKey that of the last one with a backup.
	lastKey, confirmedKey streamlog.Key
	hasOtherSite          bool
}

func (l *laneLink) StoreBackup(request lane.BackupRequest, finish func(streamlog.Key, bool)) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.backupBytes <= maxQueuedBackupBytes {
		l.backupRequests = append(l.backupRequests, queuedBackup{request, finish})
		l.backupBytes += originOverheadBytes
		for _, record := range request.Records {
			l.backupBytes += computeRecordBytes(record.Transaction)
		}
	}
	l.backupSignal.Send()
}

func (l *laneLink) takeBackupRequests() (taken []queuedBackup) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	taken, l.backupRequests, l.backupBytes = l.backupRequests, nil, 0
	return taken
}

func (l *laneLink) ConfirmBackups(lastKey streamlog.Key) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.confirmedKey = lastKey
	l.reportAcceptance()
}

func (l *laneLink) SaveOtherSite(isKnown bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.hasOtherSite = isKnown
	l.backupSignal.Send()
}

func (l *laneLink) WasOtherSiteSaved() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.hasOtherSite
}

func (l *laneLink) IsOrdered() bool { return !l.hasNonces }

// changeBackup adds record, or with isRemoval removes the one with its key.
func (l *laneLink) changeBackup(record streamlog.Record, isRemoval bool) {
	if l.backups == nil {
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.lastKey = max(l.lastKey, record.Key)
	l.queueChange(streamChange{
		isRemoval: isRemoval, logKey: record.Key, height: record.Height, transaction: record.Transaction,
	})
}

func (p *Pool) getOtherSitePath() string {
	return p.ledger.options.FS.PathJoin(p.ledger.options.DataDirectory, otherSiteFileName)
}

// serveBackups writes what the lanes have passed to the link, until ctx ends.
func (p *Pool) serveBackups(ctx context.Context) {
	for link := p.ledger.link; link.backupSignal.Wait(ctx); {
		if requests := link.takeBackupRequests(); len(requests) > 0 {
			p.backups.storeRequests(ctx, requests, link.network.Post)
		}
		if err := p.saveOtherSite(link.WasOtherSiteSaved()); err != nil {
			p.ledger.options.Logger.Warn("cannot save whether the chain has another site", "error", err)
		}
	}
}

func (p *Pool) saveOtherSite(isKnown bool) (err error) {
	fileSystem, path := p.ledger.options.FS, p.getOtherSitePath()
	switch {
	case isKnown == p.hasOtherSiteFile:
		return nil
	case isKnown:
		err = durable.ReplaceFile(fileSystem, path+".tmp", path, nil)
	default:
		err = durable.RemoveIfPresent(fileSystem, path)
	}
	if err == nil {
		p.hasOtherSiteFile, err = isKnown, durable.SyncDirectory(fileSystem, p.ledger.options.DataDirectory)
	}
	return err
}
