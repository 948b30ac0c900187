package metadatapb

// FindBackup returns nil if the shard does not have the backup.
func (s *RecoveryState) FindBackup(id uint64) *Backup {
	for _, backup := range s.GetBackups() {
		if backup.Id == id {
			return backup
		}
	}
	return nil
}
