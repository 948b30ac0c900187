"""A connection that tells a paused gateway from one that is working on a request."""

import io
import socket
import time
from collections.abc import Callable
from typing import Any

SILENCE_INTERVAL = 1.0
"""How long a gateway may be silent before a waiting request checks it."""


class MonitoredSocket:
    """The methods of a socket that http.client uses. The caller closes the wrapped socket.

    While a transfer makes no progress, check_gateway is called with the time.monotonic() at which it began to wait.
    It raises TimeoutError to end the wait.
    """

    def __init__(self, wrapped: socket.socket, check_gateway: Callable[[float], None]) -> None:
        wrapped.settimeout(SILENCE_INTERVAL)
        self._wrapped, self._check_gateway = wrapped, check_gateway

    def _transfer(self, operation: Callable[[memoryview], int], buffer: memoryview) -> int:
        start = time.monotonic()
        while True:
            try:
                return operation(buffer)
            except TimeoutError as error:
                if error.errno is not None:  # The kernel has given up on the connection.
                    raise
            self._check_gateway(start)

    def sendall(self, data: bytes) -> None:
        remainder = memoryview(data)
        while remainder:
            remainder = remainder[self._transfer(self._wrapped.send, remainder) :]

    def makefile(self, _mode: str) -> io.BufferedReader:
        return io.BufferedReader(_Reader(lambda buffer: self._transfer(self._wrapped.recv_into, buffer)))

    def close(self) -> None:
        """Do nothing: http.client calls this before it has read a reply with `Connection: close`."""


class _Reader(io.RawIOBase):
    def __init__(self, receive: Callable[[memoryview], int]) -> None:
        self._receive = receive

    def readable(self) -> bool:
        return True

    def readinto(self, buffer: Any) -> int:
        return self._receive(memoryview(buffer))
