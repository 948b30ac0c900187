package consensuspb

import "slices"

// controlGroup is the group whose entries can hold secret keys.
const controlGroup = 0

// IsCompressible implements rpc.Compressible.
func (p *Packet) IsCompressible() bool {
	return !slices.ContainsFunc(p.Envelopes, func(envelope *Envelope) bool {
		return envelope.Group == controlGroup &&
			(len(envelope.Proposals) > 0 || slices.ContainsFunc(envelope.Messages, func(message *Message) bool { return len(message.Entries) > 0 }))
	})
}
