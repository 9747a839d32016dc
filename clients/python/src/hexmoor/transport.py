"""Sends single attempts, and tracks the cluster id and the history mark."""

import ipaddress
import math
import os
import re
import threading
from collections.abc import Callable, Mapping, Sequence
from pathlib import Path
from typing import TypeVar

import httpx

from hexmoor.errors import HexmoorError
from hexmoor.pool import ConnectionPool
from hexmoor.replies import EventPage, Json, Result
from hexmoor.selector import GatewaySelector

_HISTORY_HEADER = "Hexmoor-History"
_CLUSTER_HEADER = "Hexmoor-Cluster"
_HISTORY_MARK = re.compile(r"[0-9]+-[0-9a-f]{16}")
REPLY_MARGIN_SECONDS = 0.5
_SHUTDOWN_MESSAGE = "the gateway is shutting down"
_UNSENT_ERRORS = (httpx.ConnectError, httpx.ConnectTimeout, httpx.PoolTimeout, httpx.ProxyError)
_REFUSAL_STATUSES = frozenset({400, 401, 403, 404, 405, 409, 413, 415, 431})

Parameters = Mapping[str, str | int | None]
Reply = TypeVar("Reply")


class _ProcessState:
    """The sockets and locks of one process. A forked child that used its parent's would read the parent's replies."""

    def __init__(self, urls: Sequence[str], ca_file: Path | None, parent_pool: ConnectionPool | None = None) -> None:
        self.process_id = os.getpid()
        self.pool = ConnectionPool(urls, ca_file, parent_pool)
        self.selector = GatewaySelector(self.pool, urls)
        self.mark_lock = threading.Lock()


class Transport:
    """Thread-safe and fork-safe."""

    def __init__(self, endpoints: Sequence[str], token: str, ca_file: Path | None, history_mark: str | None) -> None:
        if isinstance(endpoints, str) or not endpoints:
            raise ValueError("endpoints must be a non-empty list of URLs")
        if not re.fullmatch(r"[!-~]+", token.strip()):
            raise ValueError("token must consist of printable ASCII characters")
        if history_mark is not None and not _HISTORY_MARK.fullmatch(history_mark):
            raise ValueError(f"history_mark={history_mark!r} is not a position, a hyphen and 16 hexadecimal digits")
        self._urls = [_validate_endpoint(endpoint) for endpoint in endpoints]
        self._authorization = f"Bearer {token.strip()}"
        self._ca_file = ca_file
        self._state = _ProcessState(self._urls, ca_file)
        self._cluster_id: str | None = None
        self.history_mark = history_mark

    @property
    def closed(self) -> threading.Event:
        return self._get_state().pool.closed

    @property
    def selector(self) -> GatewaySelector:
        return self._get_state().selector

    def close(self) -> None:
        self._get_state().pool.close()

    def send_request(
        self,
        endpoint: str,
        path: str,
        parameters: Parameters,
        body: bytes | None,
        parse_reply: Callable[[Json], Reply],
        timeout_seconds: float,
        wait_seconds: float = 0,
        connect_timeout_seconds: float | None = None,
    ) -> Reply:
        """Send one GET, or with `body` one POST, and return its parsed reply or raise HexmoorError."""
        query = {name: value for name, value in parameters.items() if value is not None}
        headers = {"Authorization": self._authorization, "Content-Type": "application/json"}
        if self.history_mark is not None:
            headers[_HISTORY_HEADER] = self.history_mark
        if self._cluster_id is not None:
            headers[_CLUSTER_HEADER] = self._cluster_id
        attempt_seconds = timeout_seconds + REPLY_MARGIN_SECONDS
        try:
            response = (
                self._get_state()
                .pool.get_client()
                .request(
                    "GET" if body is None else "POST",
                    endpoint + path,
                    params=query | {"timeout_ms": math.ceil(1000 * timeout_seconds)},
                    headers=headers,
                    content=body,
                    timeout=httpx.Timeout(
                        attempt_seconds,
                        connect=connect_timeout_seconds or attempt_seconds,
                        read=attempt_seconds + max(0, wait_seconds),
                    ),
                )
            )
            reply = _parse_response(response, parse_reply)
        except (httpx.HTTPError, RuntimeError) as error:
            # httpx raises RuntimeError if another thread has closed the pool.
            self.selector.report_failure(endpoint)
            was_sent = not isinstance(error, _UNSENT_ERRORS)
            raise HexmoorError("gateway_unavailable", f"{endpoint}: {error!r}", may_have_effect=was_sent) from error
        except HexmoorError as error:
            if error.may_have_effect or error.code == "history_lost":
                self.selector.report_failure(endpoint)
            raise
        self._record_history(response.headers)
        if (isinstance(reply, list) and _needs_failover(reply)) or (
            isinstance(reply, EventPage) and _is_stalled(reply, parameters.get("cursor"))
        ):
            self.selector.report_failure(endpoint)
        return reply

    def _get_state(self) -> _ProcessState:
        """After a fork, abandon the parent's state without closing it: a thread of the parent may have held its locks."""
        state = self._state
        if state.process_id != os.getpid():
            was_closed = state.pool.closed.is_set()
            state = _ProcessState(self._urls, self._ca_file, state.pool)
            if was_closed:
                state.pool.close()
            self._state = state
        return state

    def _record_history(self, headers: httpx.Headers) -> None:
        """Keep the first cluster id, because an id can commit once in each cluster, and the highest mark."""
        mark = headers.get(_HISTORY_HEADER, "")
        if not _HISTORY_MARK.fullmatch(mark):
            return
        with self._get_state().mark_lock:
            self._cluster_id = self._cluster_id or headers.get(_CLUSTER_HEADER)
            if self.history_mark is None or _parse_position(mark) > _parse_position(self.history_mark):
                self.history_mark = mark


def _needs_failover(results: list[Result]) -> bool:
    """Return whether `results` may be those of a gateway that is stopping, or reaches no sequencer or no ledger."""
    codes = {result.code for result in results}
    return (
        codes == {"ledger_unavailable"}
        or not codes.isdisjoint({"sequencer_unavailable", "timeout"})
        or any(result.message == _SHUTDOWN_MESSAGE for result in results)
    )


def _is_stalled(page: EventPage, cursor: str | int | None) -> bool:
    """Return whether `page` may be from a gateway that cannot read further, or cannot tell where the log ends."""
    return not page.events and not page.caught_up and (bool(page.unavailable_ledgers) or page.next_cursor == cursor)


def _parse_position(history_mark: str) -> int:
    return int(history_mark.partition("-")[0])


def _parse_response(response: httpx.Response, parse_reply: Callable[[Json], Reply]) -> Reply:
    """Only a gateway's own refusal of the request proves that nothing was submitted; a proxy's error does not."""
    try:
        document = response.json()
        if response.status_code == httpx.codes.OK:
            return parse_reply(document)
        is_refusal = response.status_code in _REFUSAL_STATUSES
        code = document.get("code", "invalid_request" if is_refusal else "gateway_unavailable")
        raise HexmoorError(str(code), document["detail"], may_have_effect=not is_refusal)
    except (AttributeError, LookupError, TypeError, ValueError) as error:
        message = f"{response.url.netloc.decode()} replied with status {response.status_code} and no Hexmoor document"
        raise HexmoorError("gateway_unavailable", message, may_have_effect=True) from error


def _validate_endpoint(endpoint: str) -> str:
    try:
        url = httpx.URL(endpoint)
    except httpx.InvalidURL as error:
        raise ValueError(f"endpoint={endpoint!r} is not a URL: {error}") from None
    if not (url.scheme == "https" and url.host or url.scheme == "http" and _is_loopback(url.host)):
        raise ValueError(f"endpoint={endpoint!r} must start with https://, or with http:// and a loopback host")
    return endpoint.rstrip("/")


def _is_loopback(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"
