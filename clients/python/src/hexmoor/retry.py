"""The schedule of a call's attempts."""

import random
import threading
import time
from collections.abc import Iterator

_FIRST_ATTEMPT_SECONDS = 2.0
MAX_ATTEMPT_SECONDS = 60.0
_FIRST_BACKOFF_SECONDS = 0.02
_MAX_BACKOFF_SECONDS = 1.0


def schedule_attempts(deadline: float, closed: threading.Event) -> Iterator[float]:
    """Yield each attempt's timeout in seconds, after its backoff, until the monotonic `deadline` or `closed`.

    The timeout doubles after an attempt that used it up, so a slow request ends even if it needs most of the time.
    """
    attempt_seconds = _FIRST_ATTEMPT_SECONDS
    backoff_seconds = _FIRST_BACKOFF_SECONDS
    while not closed.is_set() and (start_time := time.monotonic()) < deadline:
        yield min(attempt_seconds, deadline - start_time)
        end_time = time.monotonic()
        if end_time - start_time >= attempt_seconds:
            attempt_seconds = min(2 * attempt_seconds, MAX_ATTEMPT_SECONDS)
        closed.wait(max(0.0, min(random.uniform(0.5, 1) * backoff_seconds, deadline - end_time)))
        backoff_seconds = min(2 * backoff_seconds, _MAX_BACKOFF_SECONDS)
