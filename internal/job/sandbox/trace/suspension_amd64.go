package trace

// exitCode is "mov $SYS_exit_group, %eax; syscall; int3". execve has cleared the register of the status.
const exitCode = "\xb8\xe7\x00\x00\x00\x0f\x05\xcc"

func (r *registers) getProgramCounter() uint64 { return r.Rip }
