"""The JSON objects that requests contain, and their encoding."""

import json
from collections.abc import Sequence
from datetime import UTC, datetime
from typing import Literal, NotRequired, TypedDict
from uuid import UUID

Id = UUID | int | str
Integer = int | str
Time = datetime | str


class Leg(TypedDict):
    ledger: str
    account: Integer
    amount: Integer


class Condition(TypedDict):
    ledger: str
    account: Integer
    min_balance: NotRequired[Integer]
    max_balance: NotRequired[Integer]


class HoldTerms(TypedDict):
    until: Time
    resolver: NotRequired[str]


class Transfer(TypedDict):
    id: Id
    legs: Sequence[Leg]
    conditions: NotRequired[Sequence[Condition]]
    approvals: NotRequired[Sequence[str]]
    hold: NotRequired[HoldTerms]
    reference: NotRequired[str]
    data: NotRequired[str]
    expires_at: NotRequired[Time]
    override: NotRequired[bool]


class AccountOpening(TypedDict):
    ledger: str
    account: Integer
    opening_balance: NotRequired[Integer]
    overdraft_limit: NotRequired[Integer]
    state: NotRequired[str]


class Resolution(TypedDict):
    ledger: str
    hold: Integer
    transfer_id: Id
    action: Literal["post", "void"]
    amount: NotRequired[Integer]


class ApprovalTerms(TypedDict):
    submitter: str
    legs: Sequence[Leg]
    expires_at: Time
    transfer_id: NotRequired[Id]
    reusable: NotRequired[bool]
    conditions: NotRequired[Sequence[Condition]]
    hold: NotRequired[HoldTerms]


def encode_json(value: object) -> bytes:
    """Encode `value`, or raise TypeError or ValueError for a part that the API has no form for."""
    return json.dumps(value, default=_format_scalar, allow_nan=False, separators=(",", ":")).encode()


def _format_scalar(value: object) -> str:
    if isinstance(value, UUID):
        return str(value)
    if not isinstance(value, datetime):
        raise TypeError(f"{value!r} has the unsupported type {type(value).__name__}; amounts are int, in minor units")
    if value.utcoffset() is None:
        raise ValueError(f"the time {value} has no time zone")
    return value.astimezone(UTC).isoformat().replace("+00:00", "Z")
