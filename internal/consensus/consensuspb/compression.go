package consensuspb

// MarkCompressible implements rpc.Compressible.
func (*Packet) MarkCompressible() {}
