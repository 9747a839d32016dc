"""Ordered transfer ids, which ledgers check at a cost that does not grow with their history."""

import hashlib
from datetime import UTC, datetime, timedelta
from uuid import UUID, uuid4

_EPOCH = datetime(1970, 1, 1, tzinfo=UTC)


def derive_id(creation_time: datetime, uetr: UUID) -> UUID:
    """Return the ordered id of a payment, equal to Java's `TransferId.derive`.

    A retry must pass the same `creation_time` and `uetr`: another time gives another id, which pays again.
    """
    if creation_time.utcoffset() is None:
        raise ValueError(f"creation_time={creation_time} has no time zone")
    epoch_millis = (creation_time - _EPOCH) // timedelta(milliseconds=1)
    if epoch_millis < 0:
        raise ValueError(f"creation_time={creation_time} is before 1970")
    id_bytes = bytearray(epoch_millis.to_bytes(6) + hashlib.sha256(uetr.bytes).digest()[6:16])
    id_bytes[6] = id_bytes[6] & 0x0F | 0x70
    id_bytes[8] = id_bytes[8] & 0x3F | 0x80
    return UUID(bytes=bytes(id_bytes))


def create_id() -> UUID:
    """Return a new UUID of version 7. Store it with the payment before the first submission."""
    return derive_id(datetime.now(UTC), uuid4())
