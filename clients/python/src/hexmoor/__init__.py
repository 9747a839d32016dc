"""Client of the Hexmoor transaction engine's HTTP API."""

from hexmoor.client import Client
from hexmoor.errors import HexmoorError
from hexmoor.ids import create_id, derive_id
from hexmoor.inputs import AccountOpening, ApprovalTerms, Condition, HoldTerms, Leg, Resolution, Transfer
from hexmoor.replies import Balance, Entry, EntryLeg, EventPage, Hold, Result, Snapshot

__all__ = [
    "AccountOpening",
    "ApprovalTerms",
    "Balance",
    "Client",
    "Condition",
    "Entry",
    "EntryLeg",
    "EventPage",
    "HexmoorError",
    "Hold",
    "HoldTerms",
    "Leg",
    "Resolution",
    "Result",
    "Snapshot",
    "Transfer",
    "create_id",
    "derive_id",
]
