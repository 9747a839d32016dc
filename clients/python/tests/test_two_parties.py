from datetime import UTC, datetime, timedelta
from itertools import islice

import pytest
from payments import create_leg, create_transfer, read_balances

from hexmoor import EntryLeg, HexmoorError, create_id


def test_approved_exchange_is_held_posted_and_seen_by_its_payee(cluster, admin, open_account):
    payer, payee = open_account("USD", 10_000), open_account("EUR")
    maker_dollars, maker_euros = open_account("USD"), open_account("EUR", 9200)
    maker_legs = [create_leg(maker_dollars, 10_000), create_leg(maker_euros, -9200)]
    expiry = datetime.now(UTC) + timedelta(hours=1)
    terms = {"expires_at": expiry, "hold": {"until": expiry, "resolver": "bank-b"}}
    transfer_id = create_id()
    with (
        cluster.create_client(token=cluster.create_token("bank-a", [payer])) as payer_client,
        cluster.create_client(token=cluster.create_token("maker", [maker_euros])) as maker_client,
        cluster.create_client(token=cluster.create_token("bank-b", [payee])) as payee_client,
    ):
        cursor = payee_client.read_events(from_position=admin.read_balances([payee]).position + 1).next_cursor
        approval_terms = {"submitter": "bank-a", "transfer_id": transfer_id, "legs": maker_legs, **terms}
        with pytest.raises(HexmoorError, match="forbidden"):
            payer_client.create_approval(approval_terms)
        transfer = {"id": transfer_id, "legs": [create_leg(payer, -10_000), *maker_legs, create_leg(payee, 9200)]}
        [hold] = payer_client.submit([transfer | terms | {"approvals": [maker_client.create_approval(approval_terms)]}])
        [balance] = payer_client.read_balances([payer]).balances
        assert (balance.balance, balance.held, balance.available) == (10_000, 10_000, 0)

        events = (event for page in islice(payee_client.follow_events(cursor), 30) for event in page.events)
        event = next(events)
        assert (event.type, event.position, event.principal) == ("hold", hold.position, "bank-a")
        resolution = {"ledger": "EUR", "hold": event.position, "transfer_id": event.id}
        [post] = payee_client.resolve_holds([resolution | {"action": "post"}])
        [void] = payee_client.resolve_holds([resolution | {"action": "void"}])
        assert (post.status, void.code, void.hold_state) == ("committed", "hold_resolved", "posted")
        assert EntryLeg(*payee, 9200) in next(events).legs
        assert payee_client.read_hold("EUR", hold.position).hold_state == "posted"
    assert read_balances(admin, payer, maker_dollars, maker_euros, payee) == [0, 10_000, 0, 9200]


def test_empty_cursor_is_refused(admin):
    with pytest.raises(HexmoorError, match="cursor.* is empty"):
        admin.read_events("")


def test_saved_cursor_continues_in_a_new_client(cluster, admin, open_account):
    payer, payee = open_account("USD", 100), open_account("USD")
    token = cluster.create_token("bank-c", [payee])
    positions = [result.position for result in admin.submit(create_transfer(payer, payee, 1) for _ in range(7))]
    cursor, events = None, []
    for _ in range(30):
        with cluster.create_client(token=token) as client:
            page = client.read_events(cursor, from_position=positions[0], ledgers=["USD"], limit=2)
        cursor, events = page.next_cursor, events + page.events
        if page.caught_up:
            break
    assert [event.position for event in events] == positions
