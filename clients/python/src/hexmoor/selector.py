"""Chooses the gateway of each attempt."""

import queue
import random
import threading
import time
from collections.abc import Sequence

import httpx

from hexmoor.pool import ConnectionPool

_PROBE_TIMEOUT_SECONDS = 1.0
_SELECTION_SECONDS = 60.0


class GatewaySelector:
    """Selects the first gateway that reports ready, which is one of the nearest region. Thread-safe."""

    def __init__(self, pool: ConnectionPool, endpoints: Sequence[str]) -> None:
        self._pool = pool
        self._endpoints = endpoints
        self._lock = threading.Lock()
        self._selected = endpoints[0]
        self._has_failed = False
        self._expiry_time = 0.0

    def select_endpoint(self) -> str:
        with self._lock:
            if time.monotonic() >= self._expiry_time:
                others = [endpoint for endpoint in self._endpoints if endpoint != self._selected]
                if others:
                    self._selected = self._find_nearest(others if self._has_failed else self._endpoints)
                self._has_failed = False
                self._expiry_time = time.monotonic() + _SELECTION_SECONDS
            return self._selected

    def report_failure(self, endpoint: str) -> None:
        """Make the next attempt avoid `endpoint`, unless another thread has already left it."""
        with self._lock:
            if endpoint == self._selected:
                self._has_failed = True
                self._expiry_time = 0.0

    def _find_nearest(self, endpoints: Sequence[str]) -> str:
        """Return a random one of `endpoints` if none is ready: its reply to the request then names the cause."""
        replies: queue.SimpleQueue[str | None] = queue.SimpleQueue()
        for endpoint in random.sample(endpoints, len(endpoints)):
            threading.Thread(target=self._probe_endpoint, args=(endpoint, replies), daemon=True).start()
        ready_endpoints = filter(None, (replies.get() for _ in endpoints))
        return next(ready_endpoints, random.choice(endpoints))

    def _probe_endpoint(self, endpoint: str, replies: "queue.SimpleQueue[str | None]") -> None:
        is_ready = False
        try:
            is_ready = self._pool.get_client().get(f"{endpoint}/readyz", timeout=_PROBE_TIMEOUT_SECONDS).is_success
        except (httpx.HTTPError, RuntimeError):
            # httpx raises RuntimeError once the client is closed.
            pass
        finally:
            replies.put(endpoint if is_ready else None)
