import itertools
import subprocess
from dataclasses import dataclass
from pathlib import Path

import httpx
import pytest
from proxy import Proxy

from hexmoor import Client
from hexmoor.config import read_config

ROOT = Path(__file__).parents[3]
TIMEOUT_SECONDS = 120


@dataclass
class Cluster:
    directory: Path

    @property
    def config(self):
        return read_config(self.directory / "client.toml", None)

    def run_command(self, *arguments):
        subprocess.run([ROOT / "bin/hexmoor", "-d", self.directory, *arguments], check=True)

    def create_client(self, **options):
        return Client.from_config(self.directory / "client.toml", timeout_seconds=TIMEOUT_SECONDS, **options)

    def create_token(self, principal, accounts):
        scope = [{"ledger": ledger, "first_account": number, "last_account": number} for ledger, number in accounts]
        response = httpx.post(
            f"{self.config.http_endpoints[0]}/v1/tokens?timeout_ms={1000 * TIMEOUT_SECONDS}",
            headers={"Authorization": f"Bearer {self.config.token}"},
            json={"principal": principal, "role": "transfer", "scope": scope},
            timeout=TIMEOUT_SECONDS,
            trust_env=False,
        )
        return response.raise_for_status().json()["token"]


@pytest.fixture(scope="session")
def cluster(tmp_path_factory):
    cluster = Cluster(tmp_path_factory.mktemp("cluster") / ".hexmoor")
    try:
        cluster.run_command("cluster", "start", "--ledgers", "USD,EUR", "--ledger-nodes", "1")
        yield cluster
        cluster.run_command("verify")
    finally:
        cluster.run_command("cluster", "stop")


@pytest.fixture
def admin(cluster):
    with cluster.create_client() as client:
        yield client


@pytest.fixture(scope="session")
def account_numbers():
    return itertools.count(1000)


@pytest.fixture
def open_account(admin, account_numbers):
    def open_account(ledger, balance=0):
        number = next(account_numbers)
        [result] = admin.open_accounts([{"ledger": ledger, "account": number, "opening_balance": balance}])
        assert result.status == "committed"
        return ledger, number

    return open_account


@pytest.fixture
def start_proxy(cluster):
    proxies = []

    def start_proxy(*actions, **options):
        proxies.append(Proxy(cluster.config.http_endpoints[0], actions, **options))
        return proxies[-1]

    yield start_proxy
    for proxy in proxies:
        proxy.stop()
