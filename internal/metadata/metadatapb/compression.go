package metadatapb

// IsCompressible implements rpc.Compressible.
func (*ProposeRequest) IsCompressible() bool { return true }

// IsCompressible implements rpc.Compressible.
func (*Answer) IsCompressible() bool { return true }
