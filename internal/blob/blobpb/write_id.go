package blobpb

// IsSameWrite compares two write IDs. A nil ID equals the zero ID.
func IsSameWrite(first, second *WriteID) bool {
	return first.GetWriter() == second.GetWriter() && first.GetSequence() == second.GetSequence() && first.GetShard() == second.GetShard()
}
