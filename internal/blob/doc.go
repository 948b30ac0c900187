// Package blob stores immutable byte strings on a node's disk and moves them between nodes.
//
// # Invariants
//
//   - A copy enters the index, and its write is acknowledged, only after a successful fsync of its bytes
//     and directory entry. After a failed fsync the bytes are written again elsewhere or not at all.
//   - Bytes are checked against a stored CRC before they are returned or relocated.
//   - A copy of at most MaxSmallSize is a record in a segment. A larger copy is a block file or a manifest.
//   - Recovery removes no data file unless another one with the same ID has been verified (duplicates.go).
//   - A deletion is not synced. A crash may bring a deleted copy back, and never removes another copy.
//
// # Directory layout
//
//	format-N                           empty; each version that has opened the store is in the name, where a bit flip cannot change it
//	segments/NUMBER-SALT.segment       records (record.go)
//	segments/NUMBER-SALT.index         a cache of the segment's live records (segment_index.go)
//	segments/*.parity, large/*.parity  optional; corrects a bad sector (parity.go)
//	large/ID-SIZE-NUMBER.data, .crc    a block file (block_file.go)
//	large/ID-SIZE-NUMBER.label         the label of either kind of large copy (label.go)
//	large/ID-SIZE-NUMBER.corrupt       empty; the copy was found damaged (corruption_marker.go)
//	large/ID-SIZE-NUMBER.parts/        a composed copy: a manifest (manifest.go) and hard links to block files
//	ballast                            preallocated; removed when compaction finds the disk full (reclaim.go)
//	health                             one block that the check of the disk rewrites (health.go)
//	incoming/                          uncommitted files, and a link to each open assembly (assembly.go); emptied by OpenStore
//
// Integers are hexadecimal in names and little-endian in files.
//
// # Concurrency
//
// Store.mutex guards the index, the segment table and the open large copies, and is never held during I/O.
// One goroutine appends to segments, one writes index files and compacts, one checks the disk, and one consolidates composed
// copies. All exported methods of Store and Client are safe for concurrent use; a Writer or reader is not.
package blob
