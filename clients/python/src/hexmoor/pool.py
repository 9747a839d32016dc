"""The connections to the gateways."""

import ssl
import threading
from collections.abc import Sequence
from pathlib import Path

import httpx

from hexmoor.proxies import find_proxy

_LIMITS = httpx.Limits(max_connections=None)


class ConnectionPool:
    """Trusts the current content of `ca_file`, so that a rotation of the authority needs no restart. Thread-safe."""

    def __init__(self, endpoints: Sequence[str], ca_file: Path | None, parent: "ConnectionPool | None" = None) -> None:
        """`parent` is the pool from before a fork. Its certificates apply while this process cannot load `ca_file`."""
        self.closed = threading.Event()
        self._proxies = {f"{url.scheme}://{url.netloc.decode()}": find_proxy(url) for url in map(httpx.URL, endpoints)}
        self._ca_file = ca_file
        self._lock = threading.Lock()
        self._context: ssl.SSLContext
        try:
            self._ca_version = self._read_ca_version()
            self._context = ssl.create_default_context(cafile=ca_file)
        except OSError as error:
            if parent is None:
                raise ValueError(f"cannot load certificates from ca_file={ca_file}: {error}") from error
            self._ca_version, self._context = None, parent._context
        # All but the last only finish their requests.
        self._clients = [self._create_client()]

    def get_client(self) -> httpx.Client:
        """Return the client for one request. Once the pool is closed, that request raises RuntimeError."""
        with self._lock:
            try:
                if not self.closed.is_set() and (ca_version := self._read_ca_version()) != self._ca_version:
                    self._context = ssl.create_default_context(cafile=self._ca_file)
                    self._clients.append(self._create_client())
                    self._ca_version = ca_version
            except OSError:
                # The file is being replaced, and the next request reads it again.
                pass
            return self._clients[-1]

    def close(self) -> None:
        with self._lock:
            self.closed.set()
            for client in self._clients:
                client.close()

    def _read_ca_version(self) -> tuple[int, int, int] | None:
        if self._ca_file is None:
            return None
        status = self._ca_file.stat()
        return status.st_ino, status.st_mtime_ns, status.st_size

    def _create_client(self) -> httpx.Client:
        mounts = {
            origin: httpx.HTTPTransport(verify=self._context, limits=_LIMITS, proxy=proxy)
            for origin, proxy in self._proxies.items()
        }
        return httpx.Client(verify=self._context, mounts=mounts, trust_env=False)
