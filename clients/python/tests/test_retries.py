import os
import signal
import socket
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from conftest import TIMEOUT_SECONDS
from payments import create_transfer, read_balances
from proxy import (
    answer_as_cluster,
    drop_response,
    forward_request,
    refuse_operations,
    refuse_request,
    replace_response,
    stall_response,
)

from hexmoor import Client, HexmoorError

AMBIGUOUS_FAILURES = [
    drop_response,
    stall_response,
    replace_response(502, b"<html>Bad Gateway</html>"),
    replace_response(200, b'{"results": ['),
    replace_response(200, b'{"status": "ok"}'),
    replace_response(200, b'{"results": []}'),
    replace_response(408, b'{"status": 408, "detail": "timeout of the proxy"}'),
    refuse_operations("timeout", status="unknown"),
]


@pytest.fixture
def accounts(open_account):
    return open_account("USD", 100), open_account("USD")


def submit_transfer(cluster, endpoint, accounts, timeout_seconds=TIMEOUT_SECONDS):
    with Client([endpoint], cluster.config.token, timeout_seconds=timeout_seconds) as client:
        return client.submit([create_transfer(*accounts, 10)])[0]


@pytest.mark.parametrize(
    "failure", [*AMBIGUOUS_FAILURES, refuse_operations("overloaded"), refuse_request(429, "overloaded")]
)
def test_retry_pays_once(cluster, admin, start_proxy, accounts, failure):
    proxy = start_proxy(failure, forward_request)
    assert submit_transfer(cluster, proxy.url, accounts).status == "committed"
    assert len(proxy.bodies) >= 2
    assert len(set(proxy.bodies)) == 1
    assert read_balances(admin, *accounts) == [90, 10]


@pytest.mark.parametrize("failure", AMBIGUOUS_FAILURES)
@pytest.mark.parametrize("refusal", [refuse_operations("forbidden"), refuse_request(401, "unauthenticated")])
def test_refusal_after_an_ambiguous_attempt_is_unknown(cluster, start_proxy, accounts, failure, refusal):
    assert submit_transfer(cluster, start_proxy(failure, refusal).url, accounts).status == "unknown"


def test_retryable_refusals_after_an_ambiguous_attempt_end_as_unknown(cluster, start_proxy, accounts):
    proxy = start_proxy(refuse_operations("timeout", status="unknown"), refuse_operations("overloaded"))
    assert submit_transfer(cluster, proxy.url, accounts, timeout_seconds=1).status == "unknown"


def test_refusals_alone_end_as_refused(cluster, start_proxy, accounts):
    proxy = start_proxy(refuse_operations("overloaded"), refuse_operations("forbidden"))
    result = submit_transfer(cluster, proxy.url, accounts)
    assert (result.status, result.code) == ("refused", "forbidden")


def test_gateway_that_reaches_no_ledger_is_left(cluster, start_proxy, accounts):
    first, second = (start_proxy(refuse_operations("ledger_unavailable"), forward_request) for _ in range(2))
    with Client([first.url, second.url], cluster.config.token, timeout_seconds=TIMEOUT_SECONDS) as client:
        assert client.submit([create_transfer(*accounts, 10)])[0].status == "committed"
    assert first.bodies and second.bodies


def test_client_submits_nothing_to_a_second_cluster(cluster, admin, start_proxy, accounts):
    proxy = start_proxy(answer_as_cluster("00000000-0000-0000-0000-000000000001"), forward_request)
    with Client([proxy.url], cluster.config.token, timeout_seconds=TIMEOUT_SECONDS) as client:
        assert client.submit([create_transfer(*accounts, 10)])[0].status == "committed"
        [result] = client.submit([create_transfer(*accounts, 10)])
    assert (result.status, result.code) == ("refused", "history_lost")
    assert read_balances(admin, *accounts) == [90, 10]


@pytest.mark.parametrize(
    ("fields", "expected_counts"),
    [
        ({"caught_up": True, "next_cursor": "first"}, [0, 2]),
        ({"caught_up": False, "next_cursor": "later"}, [0, 2]),
        ({"caught_up": False, "next_cursor": "first"}, [1, 1]),
        ({"caught_up": False, "next_cursor": "later", "unavailable_ledgers": ["USD"]}, [1, 1]),
    ],
)
def test_gateway_with_stalled_events_is_left(start_proxy, fields, expected_counts):
    proxies = [start_proxy(), start_proxy()]
    for proxy in proxies:
        proxy.event_page = {"events": [], **fields}
    with Client([proxy.url for proxy in proxies], "token", timeout_seconds=TIMEOUT_SECONDS) as client:
        client.read_events("first")
        client.read_events("first")
    assert sorted(proxy.event_read_count for proxy in proxies) == expected_counts


def test_stopping_gateway_is_left(cluster, start_proxy, accounts):
    first, second = (start_proxy(forward_request) for _ in range(2))

    def start_shutdown(handler):
        first.actions = second.actions = [forward_request]
        handler.server.actions = [refuse_operations("overloaded", message="the gateway is shutting down")]
        handler.server.actions[0](handler)

    first.actions = second.actions = [start_shutdown]
    with Client([first.url, second.url], cluster.config.token, timeout_seconds=TIMEOUT_SECONDS) as client:
        assert client.submit([create_transfer(*accounts, 10)])[0].status == "committed"
    assert len(first.bodies) == len(second.bodies) == 1


def test_first_attempt_answers_a_transfer_whose_retries_are_refused(cluster, start_proxy, accounts):
    was_retried = threading.Event()

    def delay_response(handler):
        response = handler.call_upstream()
        was_retried.wait(TIMEOUT_SECONDS)
        # A gateway reports no outcome after the request's timeout.
        assert int(handler.path.partition("timeout_ms=")[2]) > 30_000
        handler.write_response(response.status_code, response.content)

    def refuse_retry(handler):
        refuse_operations("ledger_unavailable")(handler)
        was_retried.set()

    result = submit_transfer(cluster, start_proxy(delay_response, refuse_retry).url, accounts)
    assert (result.status, result.duplicate) == ("committed", False)


def test_close_during_a_submission_keeps_its_results(cluster, start_proxy, accounts):
    def close_client(handler):
        handler.call_upstream()
        client.close()

    client = Client([start_proxy(close_client).url], cluster.config.token, timeout_seconds=TIMEOUT_SECONDS)
    results = client.submit(create_transfer(*accounts, 1) for _ in range(1001))
    assert [result.status for result in results] == ["unknown"] * 1000 + ["refused"]
    with pytest.raises(HexmoorError, match="closed"):
        client.read_balances(accounts)


def test_unreachable_gateway_refuses_every_request(accounts):
    with socket.socket() as unused_socket:
        unused_socket.bind(("127.0.0.1", 0))
        with Client([f"http://127.0.0.1:{unused_socket.getsockname()[1]}"], "token", timeout_seconds=0.3) as client:
            results = client.submit(create_transfer(*accounts, 1) for _ in range(1001))
    assert {(result.status, result.code) for result in results} == {("refused", "gateway_unavailable")}
    assert "not sent" in results[-1].message


def test_transfers_commit_once_while_each_gateway_is_killed(cluster, admin, open_account):
    payer, payee = open_account("USD", 1_000_000), open_account("USD")
    pid_files = sorted(cluster.directory.glob("**/gateway*/pid"))
    assert len(pid_files) == 3
    results = []
    with ThreadPoolExecutor(4) as executor:
        for pid_file in pid_files:
            batches = [[create_transfer(payer, payee, 1) for _ in range(20)] for _ in range(100)]
            futures = [executor.submit(admin.submit, batch) for batch in batches]
            futures[10].result()
            os.kill(int(pid_file.read_text().split()[0]), signal.SIGKILL)
            results += [result for future in futures for result in future.result()]
            cluster.run_command("cluster", "start")
    assert {result.status for result in results} == {"committed"}
    assert read_balances(admin, payee) == [6000]
