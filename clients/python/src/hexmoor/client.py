"""The client's calls."""

import re
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from os import PathLike
from pathlib import Path
from typing import Self

from hexmoor.config import read_config
from hexmoor.errors import RETRYABLE_CODES, HexmoorError
from hexmoor.inputs import AccountOpening, ApprovalTerms, Id, Resolution, Transfer, encode_json
from hexmoor.replies import Entry, EventPage, Hold, Json, Result, Snapshot
from hexmoor.retry import schedule_attempts
from hexmoor.submission import submit_operations
from hexmoor.transport import Parameters, Reply, Transport

DEFAULT_TIMEOUT_SECONDS = 30.0
_FOLLOW_WAIT_SECONDS = 5.0


class Client:
    """A thread-safe and fork-safe client, which retries each call across the gateways for up to `timeout_seconds`.

    `history_mark` is the value that an earlier process stored with its results. If the cluster has lost that
    history, every call gets `history_lost`.
    """

    def __init__(
        self,
        endpoints: Sequence[str],
        token: str,
        *,
        ca_file: str | PathLike[str] | None = None,
        timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS,
        history_mark: str | None = None,
    ) -> None:
        if not timeout_seconds >= 0.001:
            raise ValueError(f"timeout_seconds={timeout_seconds} must be at least 0.001")
        self._timeout_seconds = timeout_seconds
        self._transport = Transport(
            endpoints, token, None if ca_file is None else Path(ca_file).absolute(), history_mark
        )

    @classmethod
    def from_config(
        cls,
        path: str | PathLike[str],
        *,
        token: str | None = None,
        timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS,
        history_mark: str | None = None,
    ) -> Self:
        """Create a client from a client.toml. `token`, if given, replaces the file's."""
        config = read_config(Path(path), token)
        return cls(
            config.http_endpoints,
            config.token,
            ca_file=config.ca_file,
            timeout_seconds=timeout_seconds,
            history_mark=history_mark,
        )

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def close(self) -> None:
        """Close the connections. A call on another thread then ends as at its timeout, after its current attempt."""
        self._transport.close()

    @property
    def history_mark(self) -> str | None:
        """The mark of the latest history that this client has seen."""
        return self._transport.history_mark

    def submit(self, transfers: Iterable[Transfer]) -> list[Result]:
        """Return one result for each of `transfers`, in order. A value that cannot be encoded raises before any is sent."""
        return submit_operations(self._transport, "transfers", transfers, self._timeout_seconds)

    def open_accounts(self, accounts: Iterable[AccountOpening]) -> list[Result]:
        return submit_operations(self._transport, "accounts", accounts, self._timeout_seconds)

    def resolve_holds(self, resolutions: Iterable[Resolution]) -> list[Result]:
        return submit_operations(self._transport, "resolutions", resolutions, self._timeout_seconds)

    def create_approval(self, terms: ApprovalTerms) -> str:
        """Return the opaque value for the submitter's `approvals`."""
        return self._call_with_retries("/v1/approvals", {}, lambda reply: str(reply["approval"]), encode_json(terms))

    def read_balances(self, accounts: Iterable[tuple[str, int]], *, min_position: int | None = None) -> Snapshot:
        """Read `accounts`, which are pairs of a ledger and a number, at one position."""
        keys = [{"ledger": ledger, "account": account} for ledger, account in accounts]
        body = encode_json({"accounts": keys, "min_position": min_position})
        return self._call_with_retries("/v1/balances", {}, Snapshot.from_json, body)

    def find_transfer(self, ledger: str, transfer_id: Id) -> Entry | None:
        """Return the entry that claimed `transfer_id` on `ledger`, if the token may see one."""
        try:
            return self._call_with_retries(_format_path(ledger, "transfers", transfer_id), {}, Entry.from_json)
        except HexmoorError as error:
            if error.code == "not_found":
                return None
            raise

    def read_hold(self, ledger: str, position: int) -> Hold:
        return self._call_with_retries(_format_path(ledger, "holds", position), {}, Hold.from_json)

    def read_events(
        self,
        cursor: str | None = None,
        *,
        from_position: int | None = None,
        ledgers: Sequence[str] = (),
        limit: int | None = None,
        wait_seconds: float = 0,
    ) -> EventPage:
        """Return the page after `cursor`, or without one the page at `from_position`, by default the first."""
        parameters: Parameters = {
            "cursor": cursor,
            "from": from_position if cursor is None else None,
            "ledgers": ledgers if isinstance(ledgers, str) else ",".join(ledgers) or None,
            "limit": limit,
            "wait_ms": round(1000 * wait_seconds),
        }
        return self._call_with_retries("/v1/events", parameters, EventPage.from_json, wait_seconds=wait_seconds)

    def follow_events(
        self,
        cursor: str | None = None,
        *,
        from_position: int | None = None,
        ledgers: Sequence[str] = (),
        limit: int | None = None,
    ) -> Iterator[EventPage]:
        """Yield pages without end, an empty one every few seconds if there is no event. See `read_events`."""
        while True:
            page = self.read_events(
                cursor, from_position=from_position, ledgers=ledgers, limit=limit, wait_seconds=_FOLLOW_WAIT_SECONDS
            )
            yield page
            cursor = page.next_cursor

    def _call_with_retries(
        self,
        path: str,
        parameters: Parameters,
        parse_reply: Callable[[Json], Reply],
        body: bytes | None = None,
        wait_seconds: float = 0,
    ) -> Reply:
        """Only for requests that are safe to repeat."""
        last_error = HexmoorError(
            "gateway_unavailable", "not sent: the client is closed, or timeout_seconds has passed"
        )
        deadline = time.monotonic() + self._timeout_seconds + max(0, wait_seconds)
        for timeout_seconds in schedule_attempts(deadline, self._transport.closed):
            try:
                endpoint = self._transport.selector.select_endpoint()
                return self._transport.send_request(
                    endpoint, path, parameters, body, parse_reply, timeout_seconds, wait_seconds
                )
            except HexmoorError as error:
                if error.code not in RETRYABLE_CODES:
                    raise
                last_error = error
        raise last_error


def _format_path(ledger: str, collection: str, key: Id) -> str:
    """An empty segment, a dot or a slash would select another route, whose not_found says nothing about `key`."""
    for segment in (ledger, str(key)):
        if not re.fullmatch(r"[\w-]+", segment, re.ASCII):
            raise HexmoorError("invalid_request", f"{segment!r} is not a ledger code, an id or a position")
    return f"/v1/ledgers/{ledger}/{collection}/{key}"
