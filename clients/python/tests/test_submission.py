from datetime import UTC, datetime
from decimal import Decimal

import pytest
from payments import create_transfer, read_balances

from hexmoor import HexmoorError, create_id


def test_each_transfer_gets_its_own_result_and_the_same_on_a_retry(admin, open_account):
    payer, payee = open_account("USD", 100), open_account("USD")
    transfers = [create_transfer(payer, payee, amount) for amount in (60, 60, 1.5, 40)]
    results = admin.submit(transfers)
    assert [(result.status, result.code) for result in results] == [
        ("committed", None),
        ("rejected", "insufficient_funds"),
        ("refused", "invalid_transfer"),
        ("committed", None),
    ]
    assert [result.id for result in results] == [str(transfer["id"]) for transfer in transfers]
    retries = admin.submit(transfers)
    assert [retry.position for retry in retries] == [result.position for result in results]
    assert [retry.duplicate for retry in retries] == [True, True, False, True]
    assert read_balances(admin, payer, payee) == [0, 100]
    assert admin.find_transfer("usd", transfers[1]["id"]).code == "insufficient_funds"
    assert admin.find_transfer("USD", create_id()) is None


def test_more_transfers_than_one_request_holds_are_sequenced_in_order(admin, open_account):
    payer, payee = open_account("USD", 10_500), open_account("USD")
    results = admin.submit(create_transfer(payer, payee, 1) for _ in range(10_501))
    assert [result.status for result in results] == ["committed"] * 10_500 + ["rejected"]
    assert [result.position for result in results] == sorted(result.position for result in results)


def test_conflict_describes_the_first_use(admin, open_account):
    payer, payee = open_account("USD", 100), open_account("USD")
    first = create_transfer(payer, payee, 1)
    original, conflict = admin.submit([first, create_transfer(payer, payee, 2, id=first["id"])])
    assert (conflict.code, conflict.original_status) == ("id_conflict", "committed")
    assert conflict.original_position == original.position


@pytest.mark.parametrize(
    ("amount", "fields", "cause"),
    [(Decimal("1.5"), {}, "minor units"), (1, {"expires_at": datetime.fromisoformat("2100-01-01")}, "no time zone")],
)
def test_unencodable_value_raises_before_anything_is_sent(admin, open_account, amount, fields, cause):
    payer, payee = open_account("USD", 100), open_account("USD")
    with pytest.raises((TypeError, ValueError), match=cause):
        admin.submit([create_transfer(payer, payee, 1), create_transfer(payer, payee, amount, **fields)])
    assert read_balances(admin, payer) == [100]


def test_element_that_is_no_dict_raises(admin):
    with pytest.raises(TypeError, match="must be a dict"):
        admin.submit([None])


@pytest.mark.parametrize("transfer_id", ["", "..", "2027/17"])
def test_lookup_of_a_malformed_id_is_an_error(admin, transfer_id):
    with pytest.raises(HexmoorError, match="invalid_request"):
        admin.find_transfer("USD", transfer_id)


def test_unknown_token_is_refused(cluster, open_account):
    account = open_account("USD")
    with cluster.create_client(token="unknown") as client:
        [result] = client.submit([create_transfer(account, account, 1)])
        assert (result.status, result.code) == ("refused", "unauthenticated")
        with pytest.raises(HexmoorError, match="unauthenticated"):
            client.read_balances([account])


def test_lost_history_stops_a_submission(cluster, admin, open_account):
    payer, payee = open_account("USD", 100), open_account("USD")
    branch = admin.history_mark.partition("-")[2]
    with cluster.create_client(history_mark=f"1000000000-{branch}") as client:
        [result] = client.submit([create_transfer(payer, payee, 1)])
    assert (result.status, result.code) == ("refused", "history_lost")
    with cluster.create_client(history_mark=admin.history_mark) as client:
        assert client.read_balances([payer, ("USD", 0)]).balances[1] is None
        assert read_balances(client, payer) == [100]


def test_time_has_the_same_content_as_its_text(admin, open_account):
    expiry = datetime(2100, 1, 1, microsecond=123456, tzinfo=UTC)
    transfer = create_transfer(open_account("USD", 1), open_account("USD"), 1)
    [first] = admin.submit([transfer | {"expires_at": expiry}])
    [retry] = admin.submit([transfer | {"expires_at": expiry.isoformat()}])
    assert (retry.status, retry.duplicate, retry.position) == ("committed", True, first.position)
