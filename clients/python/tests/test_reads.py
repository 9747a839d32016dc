import pytest
from payments import create_transfer

from hexmoor import Client, HexmoorError


def submit_hold(admin, open_account, until):
    transfer = create_transfer(open_account("USD", 1000), open_account("USD"), 1000, hold={"until": until})
    [result] = admin.submit([transfer])
    assert result.status == "committed"
    return result


def test_partly_posted_hold_has_the_posted_amount(admin, open_account):
    held = submit_hold(admin, open_account, "2100-01-01T00:00:00Z")
    resolution = {"ledger": "USD", "hold": held.position, "transfer_id": held.id, "action": "post", "amount": 700}
    [post] = admin.resolve_holds([resolution])
    hold = admin.read_hold("USD", held.position)
    assert (hold.hold_state, hold.amount, hold.principal) == ("posted", 700, "admin")
    assert hold.resolution_position == post.position


def test_hold_with_a_deadline_after_the_year_9999_is_read(admin, open_account):
    held = submit_hold(admin, open_account, "+10001-01-01T00:00:00Z")
    assert admin.read_hold("USD", held.position).until.year == 9999


def test_unknown_route_is_not_an_unused_id(cluster, admin, open_account):
    [result] = admin.submit([create_transfer(open_account("USD", 1), open_account("USD"), 1)])
    with (
        Client([f"{cluster.config.http_endpoints[0]}/v1"], cluster.config.token) as client,
        pytest.raises(HexmoorError, match="invalid_request: no route"),
    ):
        client.find_transfer("USD", result.id)
    assert admin.find_transfer("USD", result.id).position == result.position
