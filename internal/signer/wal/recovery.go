package wal

import (
	"fmt"
	"io"
	"slices"
)

// RestoreEvidence is evidence that the log may lack acknowledged records. Its
// absence proves nothing: a block-level rollback leaves none.
type RestoreEvidence string

// The restore signs.
const (
	SignNone             RestoreEvidence = ""
	SignEmpty            RestoreEvidence = "empty"
	SignDamaged          RestoreEvidence = "damaged"
	SignCopied           RestoreEvidence = "copied"
	SignUnfinishedRepair RestoreEvidence = "unfinished repair"
)

// Recovery is what Open found.
type Recovery struct {
	// Records holds the last snapshot and every complete batch after it. With
	// SignDamaged it is the readable prefix.
	Records [][]byte
	Sign    RestoreEvidence
	// Detail explains Sign to an operator.
	Detail string
	// TornTail reports that an incomplete, unacknowledged last write was dropped.
	TornTail bool
}

// generationContent is the readable prefix of the generation that starts one file.
type generationContent struct {
	manifest  manifest
	records   [][]byte
	lastBatch batchID // zero if the file has no complete snapshot
}

func (l *Log) recoverRecords() (Recovery, error) {
	names, err := l.fileSystem.List(l.directory)
	if err != nil {
		return Recovery{}, err
	}
	var sectors [2][]sector
	var newest generationContent
	for index, name := range fileNames {
		if !slices.Contains(names, name) {
			continue
		}
		if sectors[index], err = l.readSectors(index); err != nil {
			return Recovery{}, fmt.Errorf("%s: %w", name, err)
		}
		if content := readGeneration(sectors[index]); content.lastBatch.generation > newest.lastBatch.generation {
			newest, l.activeIndex = content, index
		}
		for _, current := range sectors[index] {
			l.lastBatch.generation = max(l.lastBatch.generation, current.generation)
		}
	}
	current, err := l.buildManifest()
	if err != nil {
		return Recovery{}, err
	}
	recovery := Recovery{Records: newest.records}
	damage, isTorn := findDamage(sectors, newest.lastBatch)
	switch {
	case slices.Contains(names, repairMarkerName):
		recovery.Sign = SignUnfinishedRepair
		recovery.Detail = "the repair of a missing, damaged or copied log was interrupted"
	case l.sizes == [2]int64{}:
		recovery.Sign, recovery.Detail = SignEmpty, "the log files are missing or empty"
	case damage != "":
		recovery.Sign, recovery.Detail = SignDamaged, damage
	default:
		recovery.Sign, recovery.Detail = compareManifests(newest.manifest, current)
		recovery.TornTail = isTorn
	}
	marker := l.readMarker()
	if recovery.Sign == SignNone {
		recovery.Sign, recovery.Detail = l.detectOverwrite(names, marker, newest.lastBatch)
	}
	// A log that was set aside must be behind the one that has replaced it.
	l.lastBatch.generation = max(l.lastBatch.generation, marker.generation)
	l.needsRepair = recovery.Sign != SignNone
	return recovery, nil
}

func (l *Log) readSectors(index int) ([]sector, error) {
	if err := l.openFile(index); err != nil {
		return nil, err
	}
	file := l.files[index]
	// A killed process may have left a snapshot only in the page cache. It must
	// be durable before the next compaction overwrites its predecessor.
	if err := file.SyncData(); err != nil {
		return nil, err
	}
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	if info.Size() > maxFileSize {
		return nil, fmt.Errorf("size of %d bytes exceeds the limit of %d", info.Size(), maxFileSize)
	}
	l.sizes[index] = info.Size()
	content := make([]byte, info.Size())
	if _, err := io.ReadFull(io.NewSectionReader(file, 0, info.Size()), content); err != nil {
		return nil, err
	}
	return decodeSectors(content)
}

func readGeneration(sectors []sector) generationContent {
	var content generationContent
	if len(sectors) == 0 || sectors[0].generation == 0 {
		return content
	}
	for id := (batchID{generation: sectors[0].generation}); ; id.sequence++ {
		payload, sectorCount := joinBatch(sectors, id)
		if id.sequence == 0 {
			if len(payload) < manifestSize {
				return content
			}
			content.manifest.decode(payload)
			payload = payload[manifestSize:]
		}
		records, isValid := splitRecords(payload)
		if sectorCount == 0 || !isValid {
			return content
		}
		content.records, content.lastBatch = append(content.records, records...), id
		sectors = sectors[sectorCount:]
	}
}

// findDamage checks the sectors that follow lastBatch. A power loss can only
// leave parts of the next batch or of a later snapshot. Any other later sector
// was written after a sync that covered something which is now missing.
func findDamage(sectors [2][]sector, lastBatch batchID) (damage string, isTorn bool) {
	for fileIndex, name := range fileNames {
		for index, current := range sectors[fileIndex] {
			switch {
			case current.invalid:
				return fmt.Sprintf("%s has a checksum mismatch at offset %d", name, index*sectorSize), false
			case !current.isAfter(lastBatch):
			case current.sequence == 0 || current.batchID == batchID{lastBatch.generation, lastBatch.sequence + 1}:
				isTorn = true
			default:
				return fmt.Sprintf(
					"%s holds batch %d of generation %d at offset %d, but the readable log ends at batch %d of generation %d",
					name,
					current.sequence,
					current.generation,
					index*sectorSize,
					lastBatch.sequence,
					lastBatch.generation,
				), false
			}
		}
	}
	if lastBatch.generation == 0 {
		return "neither log file holds a complete snapshot", false
	}
	return "", isTorn
}

func compareManifests(stored, current manifest) (RestoreEvidence, string) {
	for index, name := range fileNames {
		if expected := max(stored[index].size, minFileSize); current[index].size < expected {
			return SignDamaged, fmt.Sprintf("%s has %d bytes, expected at least %d", name, current[index].size, expected)
		}
	}
	for index, name := range fileNames {
		if actual, expected := current[index].identity, stored[index].identity; actual != expected {
			return SignCopied, fmt.Sprintf("%s has inode %d and birth time %d, expected inode %d and birth time %d",
				name, actual.inode, actual.birthTime, expected.inode, expected.birthTime)
		}
	}
	return SignNone, ""
}
