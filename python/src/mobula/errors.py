"""The exceptions of the client."""

from .messages import JobStatus, TaskResult


class MobulaError(Exception):
    """The base class of the client's own exceptions."""

    is_transient = False
    """Whether a later call can succeed."""


class ApiError(MobulaError):
    """A gateway's error reply. After a status of 500 or more, the outcome of a write is unknown."""

    def __init__(self, status: int, code: str, message: str, retry_after: float = 0) -> None:
        super().__init__(status, code, message)
        self.status, self.code, self.message, self.retry_after = status, code, message, retry_after
        self.is_transient = status in (429, 502, 503, 504) or code == "RequestTimeout"

    def __str__(self) -> str:
        return f"{self.message} ({self.code})" if self.message else self.code


class UnreachableError(MobulaError):
    """A request has had no complete reply."""

    is_transient = True


class CertificateError(MobulaError):
    """No gateway has a certificate that the client trusts."""


class ChecksumError(MobulaError):
    """Received bytes do not match their checksum."""


class JobFailedError(MobulaError):
    """A job has failed or has been cancelled. failures are its first failed results."""

    def __init__(self, status: JobStatus, failures: list[TaskResult]) -> None:
        super().__init__(status, failures)
        self.status, self.failures = status, failures

    def __str__(self) -> str:
        status = self.status
        lines = [f"job {status['id']} {status['state']}: {status['failed_count']} of {status['input_count']} failed"]
        if "error" in status:
            lines.append(status["error"])
        for result in self.failures:
            name = result.get("task") or result.get("input") or f"phase {result.get('phase')}"
            error = result["error"]
            lines += [f"{name}: {error['message']} ({error['code']})", *error.get("stderr", "").splitlines()[-3:]]
        return "\n  ".join(lines)
