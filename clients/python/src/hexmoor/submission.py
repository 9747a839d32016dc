"""Submits operations until each has its result."""

import threading
import time
from collections.abc import Callable, Iterable, Iterator, Mapping
from concurrent.futures import FIRST_COMPLETED, Future, wait
from dataclasses import dataclass, replace
from functools import partial

from hexmoor.errors import RETRYABLE_CODES, HexmoorError
from hexmoor.inputs import encode_json
from hexmoor.replies import Json, Result, Status
from hexmoor.retry import MAX_ATTEMPT_SECONDS, schedule_attempts
from hexmoor.transport import REPLY_MARGIN_SECONDS, Transport

_MAX_REQUEST_OPERATIONS = 1000
_MAX_REQUEST_BYTES = 1 << 20


@dataclass
class _Submission:
    """One operation. It is encoded once, so that every attempt has the same content."""

    encoded: bytes
    last_result: Result
    # The attempts that have no reply yet, or whose result is unknown.
    ambiguous_attempt_count: int = 0
    is_pending: bool = True

    def record_result(self, result: Result) -> None:
        self.ambiguous_attempt_count -= result.status == "refused"
        is_final = result.status not in ("refused", "unknown")
        if self.is_pending or (is_final and self.last_result.status in ("refused", "unknown")):
            self.is_pending = not is_final and result.code in RETRYABLE_CODES
            self.last_result = replace(result, id=result.id or self.last_result.id)

    def get_result(self) -> Result:
        is_ambiguous = self.last_result.status == "refused" and self.ambiguous_attempt_count > 0
        return replace(self.last_result, status="unknown") if is_ambiguous else self.last_result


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
        if not _Batch(transport, collection, batch).submit_until(time.monotonic() + timeout_seconds):
            break
    return [submission.get_result() for submission in submissions]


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


class _Batch:
    """The operations of one request. An attempt without a reply stays open while the next ones are sent.

    Only that attempt can get the outcome of an operation that was sequenced just before its ledger became unavailable.
    """

    def __init__(self, transport: Transport, collection: str, submissions: list[_Submission]) -> None:
        self._transport = transport
        self._collection = collection
        self._pending = submissions
        self._open_attempts: dict[Future[list[Result]], list[_Submission]] = {}
        self._has_reply = False

    def submit_until(self, deadline: float) -> bool:
        """Return whether a gateway replied to any attempt before the monotonic `deadline`."""
        for timeout_seconds in schedule_attempts(deadline, self._transport.closed):
            self._collect_replies(0)
            if self._pending:
                self._run_attempt(timeout_seconds, deadline)
            if not self._pending:
                break
        while self._pending and self._open_attempts and not self._transport.closed.is_set():
            if not self._collect_replies(deadline + REPLY_MARGIN_SECONDS - time.monotonic()):
                break
        return self._has_reply

    def _run_attempt(self, timeout_seconds: float, deadline: float) -> None:
        endpoint = self._transport.selector.select_endpoint()
        body = b'{"%b":[%b]}' % (self._collection.encode(), b",".join(entry.encoded for entry in self._pending))
        # A reply waits for its slowest operation, so only one attempt at a time gets the rest of the call's timeout.
        remaining_seconds = 0 if self._open_attempts else min(deadline - time.monotonic(), MAX_ATTEMPT_SECONDS)
        attempt = _start_thread(
            partial(
                self._transport.send_request,
                endpoint,
                f"/v1/{self._collection}",
                {},
                body,
                partial(_parse_results, len(self._pending)),
                max(timeout_seconds, remaining_seconds),
                connect_timeout_seconds=timeout_seconds,
            )
        )
        self._open_attempts[attempt] = self._pending
        for submission in self._pending:
            submission.ambiguous_attempt_count += 1
        end_time = time.monotonic() + timeout_seconds + REPLY_MARGIN_SECONDS
        while self._pending and attempt in self._open_attempts:
            if not self._collect_replies(end_time - time.monotonic()):
                self._transport.selector.report_failure(endpoint)
                for submission in self._pending:
                    submission.record_result(Result("unknown", code="timeout", message=f"{endpoint} has not replied"))
                return

    def _collect_replies(self, timeout_seconds: float) -> bool:
        """Record the attempts that have ended, and return false if none does within `timeout_seconds`."""
        ended_attempts = wait(self._open_attempts, max(0, timeout_seconds), FIRST_COMPLETED).done
        for attempt in ended_attempts:
            submissions = self._open_attempts.pop(attempt)
            try:
                results = attempt.result()
                self._has_reply = True
            except HexmoorError as error:
                status: Status = "unknown" if error.may_have_effect else "refused"
                results = [Result(status, code=error.code, message=error.message)] * len(submissions)
                self._has_reply |= error.code != "gateway_unavailable"
            for submission, result in zip(submissions, results, strict=True):
                submission.record_result(result)
        self._pending = [submission for submission in self._pending if submission.is_pending]
        return bool(ended_attempts)


def _start_thread(send_attempt: Callable[[], list[Result]]) -> Future[list[Result]]:
    """Unlike an executor's thread, a daemon thread lets the process exit while an abandoned attempt is open."""
    future: Future[list[Result]] = Future()

    def complete_future() -> None:
        try:
            future.set_result(send_attempt())
        except Exception as error:  # noqa: BLE001 - the caller raises it
            future.set_exception(error)

    threading.Thread(target=complete_future, daemon=True).start()
    return future


def _parse_results(expected_count: int, reply: Json) -> list[Result]:
    results = [Result.from_json(fields) for fields in reply["results"]]
    if len(results) != expected_count:
        raise ValueError(f"the reply has {len(results)} results for {expected_count} operations")
    return results
