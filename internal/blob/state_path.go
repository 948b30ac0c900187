package blob

// GetStatePath returns the path for a caller's file about the stored copies. It is in the store's directory, so it is
// lost, replaced or rolled back together with them.
func (s *Store) GetStatePath(name string) string {
	return s.fs.PathJoin(s.fs.PathDir(s.segmentDirectory), name)
}
