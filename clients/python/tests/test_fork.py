import multiprocessing
import shutil

import certifi
from payments import create_transfer

from hexmoor import Client

WORKER_COUNT = 4
FORK_CONTEXT = multiprocessing.get_context("fork")


def run_workers(target):
    outputs = FORK_CONTEXT.Queue()
    workers = [FORK_CONTEXT.Process(target=lambda: outputs.put(target()), daemon=True) for _ in range(WORKER_COUNT)]
    for worker in workers:
        worker.start()
    return [outputs.get(timeout=120) for _ in workers]


def test_forked_workers_get_their_own_results(admin, open_account):
    payer, payee = open_account("USD", 10_000), open_account("USD")
    barrier = FORK_CONTEXT.Barrier(WORKER_COUNT)

    def submit_transfer():
        transfer = create_transfer(payer, payee, 1)
        barrier.wait()
        [result] = admin.submit([transfer])
        return str(transfer["id"]), result.id, result.status

    for _ in range(20):
        # This call leaves an idle connection, which the workers inherit.
        admin.read_balances([payer])
        for transfer_id, result_id, status in run_workers(submit_transfer):
            assert (result_id, status) == (transfer_id, "committed")


def test_closed_client_stays_closed_after_a_fork(admin, open_account):
    transfer = create_transfer(open_account("USD", 1), open_account("USD"), 1)
    admin.close()
    assert run_workers(lambda: admin.submit([transfer])[0].status) == ["refused"] * WORKER_COUNT


def test_worker_needs_no_access_to_ca_file(cluster, open_account, tmp_path):
    transfer = create_transfer(open_account("USD", 1), open_account("USD"), 1)
    ca_file = tmp_path / "ca.pem"
    shutil.copy(certifi.where(), ca_file)
    with Client(cluster.config.http_endpoints, cluster.config.token, ca_file=ca_file) as client:
        ca_file.unlink()
        assert run_workers(lambda: client.submit([transfer])[0].status) == ["committed"] * WORKER_COUNT
