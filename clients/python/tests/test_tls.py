import shutil
import ssl

from conftest import TIMEOUT_SECONDS, Cluster
from payments import create_transfer
from proxy import forward_request

from hexmoor import Client


def test_running_client_follows_a_rotation_of_the_authority(cluster, start_proxy, open_account, tmp_path):
    accounts = open_account("USD", 100), open_account("USD")
    keys = Cluster(
        shutil.copytree(cluster.directory, tmp_path / "keys", ignore=shutil.ignore_patterns("nodes", "archive"))
    )
    key_file, ca_file = keys.directory / "keys/gateway-0.pem", keys.directory / "ca.pem"
    old_key_file = shutil.copy(key_file, tmp_path)
    tls_context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    proxy = start_proxy(forward_request, tls_context=tls_context)

    with Client([proxy.url], cluster.config.token, ca_file=ca_file, timeout_seconds=TIMEOUT_SECONDS) as client:
        for _ in range(3):
            keys.run_command("rotate-keys", "--force")
            tls_context.load_cert_chain(key_file)
            assert client.submit([create_transfer(*accounts, 1)])[0].status == "committed"

        ca_file.write_text("-----BEGIN CERTIFICATE-----\n")
        assert client.submit([create_transfer(*accounts, 1)])[0].status == "committed"

        tls_context.load_cert_chain(old_key_file)
        client._timeout_seconds = 1
        [result] = client.submit([create_transfer(*accounts, 1)])
        assert (result.status, result.code) == ("refused", "gateway_unavailable")
