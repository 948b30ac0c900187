"""The JSON messages of the API. api/openapi.yaml describes each field."""

from typing import Any, Literal, NotRequired, TypedDict

JobState = Literal["queued", "running", "succeeded", "failed", "cancelled"]
JoinMode = Literal["text", "bytes"]


class Limits(TypedDict, total=False):
    cpu: float
    memory_bytes: int
    disk_bytes: int
    timeout_seconds: float


class RetryOptions(TypedDict, total=False):
    limits: Limits
    allow_partial: bool
    allow_damaged_inputs: bool
    max_tasks: int
    max_memory_bytes: int


class JobOptions(RetryOptions, total=False):
    """The fields of a JobSpec that Client.submit passes on unchanged."""

    name: str
    image: str
    init: str
    literal_inputs: list[str]
    sidecars: list[str]
    keep_paths: bool
    output: str
    output_suffix: str
    publish: str
    overwrite: bool
    join: JoinMode
    reuse: str
    after: list[str]
    split_bytes: int
    record_lines: int
    split_format: Literal["fastq", "fasta", "csv", "tsv", "vcf", "sam"]
    no_header: bool
    header_lines: int


class JobStatus(TypedDict):
    id: str
    state: JobState
    owner: str
    phases: list[dict[str, Any]]
    current_phase: int
    image: str
    output: str
    submitted_at: str
    input_count: int
    succeeded_count: int
    failed_count: int
    running_count: int
    retry_count: int
    reused_count: int
    remote_input_count: int
    hidden_count: int
    input_count_is_lower_bound: NotRequired[bool]
    ended_reducer_count: NotRequired[int]
    failed_reducer_count: NotRequired[int]
    group_count: NotRequired[int]
    cpu_seconds: NotRequired[float]
    name: NotRequired[str]
    after: NotRequired[list[str]]
    max_tasks: NotRequired[int]
    max_memory_bytes: NotRequired[int]
    inputs: NotRequired[list[str]]
    omitted_input_count: NotRequired[int]
    publish: NotRequired[str]
    waiting: NotRequired[str]
    stderr: NotRequired[dict[str, Any]]
    error: NotRequired[str]
    retry_of: NotRequired[str]
    scheduler: NotRequired[str]
    ended_at: NotRequired[str]


class TaskError(TypedDict):
    code: str
    message: str
    exit_code: NotRequired[int]
    stderr: NotRequired[str]


class TaskName(TypedDict, total=False):
    task: str
    input: str
    phase: int
    reducer: int


class TaskResult(TaskName):
    status: Literal["succeeded", "failed"]
    variables: NotRequired[dict[str, str]]
    group: NotRequired[str]
    input_etag: NotRequired[str]
    output: NotRequired[str]
    files: NotRequired[list[str]]
    node: NotRequired[str]
    error: NotRequired[TaskError]
    stderr: NotRequired[str]
    stderr_offset: NotRequired[int]
    seconds: NotRequired[float]
    peak_memory_bytes: NotRequired[int]
    reused: NotRequired[bool]
    log_id: NotRequired[str]
    log_error: NotRequired[str]
    stdout: NotRequired[str]
    """In Base64. Job.read_failure_log decodes it."""


class TaskLog(TaskName):
    """The recent stderr of a running attempt, from offset on."""

    node: str
    attempt: int
    offset: int
    data: bytes
