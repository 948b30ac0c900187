package metadatapb

// MarkCompressible implements rpc.Compressible.
func (*ProposeRequest) MarkCompressible() {}

// MarkCompressible implements rpc.Compressible.
func (*Answer) MarkCompressible() {}
