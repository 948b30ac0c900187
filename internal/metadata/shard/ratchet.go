package shard

import (
	"github.com/mobula-store/mobula/internal/format"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

// FormatVersion is the newest version of commands that this binary applies. It proposes format.GetActive.
const FormatVersion = format.Current

// ratchetVersion raises the shard's version to that of the command that is being applied. The log orders the
// change, so all replicas make it at the same index, whichever binary applied the entries before it.
func (m *Machine) ratchetVersion(commandVersion uint32) {
	if m.header == nil {
		m.header = &metadatapb.Header{}
	}
	if m.header.FormatVersion < commandVersion {
		m.header.FormatVersion = commandVersion
		m.putRow([]byte{tableHeader}, m.header)
	}
}

// HasVersion reports whether the command that is being applied has the semantics of version or a later one.
// A command of an earlier version must write exactly the rows that its release wrote: another replica may have applied it before the upgrade.
func (m *Machine) HasVersion(version uint32) bool { return m.header.GetFormatVersion() >= version }
