package jobpb

// MarkCompressible implements rpc.Compressible.
func (*ExchangeRequest) MarkCompressible() {}

// MarkCompressible implements rpc.Compressible.
func (*ExchangeResponse) MarkCompressible() {}
