package sandbox

import "golang.org/x/sys/unix"

var eventWaits = map[int]eventWait{
	unix.SYS_EPOLL_PWAIT: epollWait, unix.SYS_EPOLL_PWAIT2: epollWait, unix.SYS_PPOLL: pollWait, unix.SYS_PSELECT6: selectWait,
}
