package jobpb

// IsCompressible implements rpc.Compressible.
func (*ExchangeRequest) IsCompressible() bool { return true }

// IsCompressible implements rpc.Compressible.
func (*ExchangeResponse) IsCompressible() bool { return true }
