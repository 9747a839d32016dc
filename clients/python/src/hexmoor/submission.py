"""Submits operations until each has its result."""

import time
from collections.abc import Iterable, Iterator, Mapping
from dataclasses import dataclass, replace
from functools import partial

from hexmoor.errors import RETRYABLE_CODES, HexmoorError
from hexmoor.inputs import encode_json
from hexmoor.replies import Json, Result
from hexmoor.retry import schedule_attempts
from hexmoor.transport import Transport

_MAX_REQUEST_OPERATIONS = 1000
_MAX_REQUEST_BYTES = 1 << 20


@dataclass
class _Submission:
    """One operation. It is encoded once, so that every attempt has the same content."""

    encoded: bytes
    result: Result
    may_be_sequenced: bool = False
    is_pending: bool = True

    def record_attempt(self, result: Result) -> None:
        self.may_be_sequenced |= result.status == "unknown"
        self.is_pending = result.status in ("refused", "unknown") and result.code in RETRYABLE_CODES
        status = "unknown" if result.status == "refused" and self.may_be_sequenced else result.status
        self.result = replace(result, status=status, id=result.id or self.result.id)


def submit_operations(
    transport: Transport, collection: str, operations: Iterable[Mapping[str, object]], timeout_seconds: float
) -> list[Result]:
    """Post `operations` to /v1/`collection` in order, in requests that each get `timeout_seconds` with their retries.

    Once no gateway has replied for that time, the remaining operations are refused without an attempt.
    """
    if isinstance(operations, Mapping):
        raise TypeError(f"{collection} must be a list, not a single {type(operations).__name__}")
    submissions = [_create_submission(operation) for operation in operations]
    for batch in _split_batches(submissions):
        if not _submit_batch(transport, collection, batch, time.monotonic() + timeout_seconds):
            break
    return [submission.result for submission in submissions]


def _create_submission(operation: Mapping[str, object]) -> _Submission:
    if not isinstance(operation, Mapping):
        raise TypeError(f"an operation must be a dict, not {operation!r}")
    operation_id = operation.get("id", operation.get("transfer_id"))
    id_text = None if operation_id is None else str(operation_id)
    unsent = Result(
        "refused", id_text, "gateway_unavailable", "not sent: the client is closed, or a request got no reply"
    )
    return _Submission(encode_json(operation), unsent)


def _split_batches(submissions: list[_Submission]) -> Iterator[list[_Submission]]:
    batch: list[_Submission] = []
    byte_count = 0
    for submission in submissions:
        byte_count += len(submission.encoded)
        if batch and (len(batch) == _MAX_REQUEST_OPERATIONS or byte_count > _MAX_REQUEST_BYTES):
            yield batch
            batch, byte_count = [], len(submission.encoded)
        batch.append(submission)
    if batch:
        yield batch


def _submit_batch(transport: Transport, collection: str, pending: list[_Submission], deadline: float) -> bool:
    """Return whether a gateway replied to any attempt."""
    has_reply = False
    for timeout_seconds in schedule_attempts(deadline, transport.closed):
        body = b'{"%b":[%b]}' % (collection.encode(), b",".join(submission.encoded for submission in pending))
        try:
            parse_reply = partial(_parse_results, len(pending))
            results = transport.send_request(f"/v1/{collection}", {}, body, parse_reply, timeout_seconds)
            has_reply = True
        except HexmoorError as error:
            failure = Result("unknown" if error.may_have_effect else "refused", code=error.code, message=error.message)
            results = [failure] * len(pending)
            has_reply |= error.code != "gateway_unavailable"
        for submission, result in zip(pending, results, strict=True):
            submission.record_attempt(result)
        pending = [submission for submission in pending if submission.is_pending]
        if not pending:
            break
    return has_reply


def _parse_results(expected_count: int, reply: Json) -> list[Result]:
    results = [Result.from_json(fields) for fields in reply["results"]]
    if len(results) != expected_count:
        raise ValueError(f"the reply has {len(results)} results for {expected_count} operations")
    return results
