package trace

// exitCode is "mov $SYS_exit_group, %eax; syscall; int3".
const exitCode = "\xb8\xe7\x00\x00\x00\x0f\x05\xcc"

// prepareExit returns the address of the next instruction.
func (r *registers) prepareExit(status int) uint64 {
	r.Rdi = uint64(status)
	return r.Rip
}
