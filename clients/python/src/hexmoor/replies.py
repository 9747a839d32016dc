"""The values that calls return. Fields that a later server adds are ignored."""

from collections.abc import Callable, Mapping
from dataclasses import dataclass, field
from datetime import UTC, datetime
from typing import Any, Literal, Self, TypeVar

Json = Mapping[str, Any]
Status = Literal["committed", "rejected", "refused", "unknown"]
_Value = TypeVar("_Value")


def _parse_optional(fields: Json, name: str, parse: Callable[[Any], _Value]) -> _Value | None:
    return parse(fields[name]) if name in fields else None


def _parse_deadline(text: str) -> datetime:
    """A payer may choose a year after 9999, which has a sign and does not fit a datetime."""
    return datetime.max.replace(tzinfo=UTC) if text.startswith("+") else datetime.fromisoformat(text)


@dataclass(frozen=True)
class Result:
    """The result of one operation.

    `committed` and `rejected` are final. `refused` means that no attempt of this call was sequenced.
    After `unknown`, submit the operation again, unchanged.
    """

    status: Status
    id: str | None = None
    code: str | None = None
    message: str | None = None
    position: int | None = None
    time: datetime | None = None
    duplicate: bool = False
    leg: int | None = None
    condition: int | None = None
    original_position: int | None = None
    original_status: str | None = None
    hold_state: str | None = None

    @classmethod
    def from_json(cls, fields: Json) -> Self:
        return cls(
            status=fields["status"],
            id=fields.get("id"),
            code=fields.get("code"),
            message=fields.get("message"),
            position=_parse_optional(fields, "position", int),
            time=_parse_optional(fields, "time", datetime.fromisoformat),
            duplicate=fields.get("duplicate", False),
            leg=fields.get("leg"),
            condition=fields.get("condition"),
            original_position=_parse_optional(fields, "original_position", int),
            original_status=fields.get("original_status"),
            hold_state=fields.get("hold_state"),
        )


@dataclass(frozen=True)
class Balance:
    balance: int
    held: int
    available: int
    overdraft_limit: int
    state: str

    @classmethod
    def from_json(cls, fields: Json) -> Self:
        return cls(
            balance=int(fields["balance"]),
            held=int(fields["held"]),
            available=int(fields["available"]),
            overdraft_limit=int(fields["overdraft_limit"]),
            state=fields["state"],
        )


@dataclass(frozen=True)
class Snapshot:
    """Balances at one position, in the order of the request. An account that does not exist has None."""

    position: int
    balances: list[Balance | None]

    @classmethod
    def from_json(cls, fields: Json) -> Self:
        balances = [None if "code" in balance else Balance.from_json(balance) for balance in fields["balances"]]
        return cls(int(fields["position"]), balances)


@dataclass(frozen=True)
class EntryLeg:
    ledger: str
    account: int
    amount: int


def _parse_legs(fields: Json, name: str) -> list[EntryLeg]:
    return [EntryLeg(leg["ledger"], int(leg["account"]), int(leg["amount"])) for leg in fields.get(name, [])]


@dataclass(frozen=True)
class Entry:
    """A log entry, or the part of one that the token may see. `fields` is its whole JSON object."""

    position: int
    time: datetime
    type: str
    principal: str
    status: str
    id: str | None
    code: str | None
    legs: list[EntryLeg]
    held_legs: list[EntryLeg]
    reference: str | None
    data: str | None
    fields: Json = field(repr=False)

    @classmethod
    def from_json(cls, fields: Json) -> Self:
        return cls(
            position=int(fields["position"]),
            time=datetime.fromisoformat(fields["time"]),
            type=fields["type"],
            principal=fields["principal"],
            status=fields["status"],
            id=fields.get("id"),
            code=fields.get("code"),
            legs=_parse_legs(fields, "legs"),
            held_legs=_parse_legs(fields, "held_legs"),
            reference=fields.get("reference"),
            data=fields.get("data"),
            fields=fields,
        )


@dataclass(frozen=True)
class Hold:
    """`amount` is set only after a partial post. It is what each leg moved, in place of its amount in `held_legs`."""

    position: int
    transfer_id: str
    hold_state: str
    resolver: str
    until: datetime
    held_legs: list[EntryLeg]
    principal: str | None = None
    resolution_position: int | None = None
    amount: int | None = None

    @classmethod
    def from_json(cls, fields: Json) -> Self:
        return cls(
            position=int(fields["hold"]),
            transfer_id=fields["transfer_id"],
            hold_state=fields["hold_state"],
            resolver=fields["resolver"],
            until=_parse_deadline(fields["until"]),
            held_legs=_parse_legs(fields, "held_legs"),
            principal=fields.get("principal"),
            resolution_position=_parse_optional(fields, "resolution_position", int),
            amount=_parse_optional(fields, "amount", int),
        )


@dataclass(frozen=True)
class EventPage:
    """Store `next_cursor` in the same transaction as the effects of `events`."""

    events: list[Entry]
    next_cursor: str
    caught_up: bool
    unavailable_ledgers: list[str]

    @classmethod
    def from_json(cls, fields: Json) -> Self:
        return cls(
            events=[Entry.from_json(event) for event in fields["events"]],
            next_cursor=fields["next_cursor"],
            caught_up=fields["caught_up"],
            unavailable_ledgers=fields.get("unavailable_ledgers", []),
        )
