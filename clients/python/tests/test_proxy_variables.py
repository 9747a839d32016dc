import os
import socket

import pytest

from hexmoor import Client, HexmoorError


@pytest.fixture
def set_variables(monkeypatch):
    for name in list(os.environ):
        if name.lower().endswith("_proxy"):
            monkeypatch.delenv(name)
    return lambda variables: [monkeypatch.setenv(name, value) for name, value in variables.items()]


def read_first_bytes(listener, endpoint):
    with Client([endpoint], "secret", timeout_seconds=0.2) as client, pytest.raises(HexmoorError):
        client.read_balances([("USD", 1)])
    listener.settimeout(5)
    with listener.accept()[0] as connection:
        return connection.recv(7)


@pytest.mark.parametrize(
    ("scheme", "variables"),
    [
        ("http", {"ALL_PROXY": "socks5://127.0.0.1:1"}),
        ("https", {"HTTP_PROXY": "socks://127.0.0.1:1"}),
        ("https", {"NO_PROXY": "fd00::/8,[::1]"}),
        ("https", {"ALL_PROXY": "socks://127.0.0.1:1", "NO_PROXY": "127.0.0.1"}),
        ("https", {"HTTPS_PROXY": "socks://127.0.0.1:1", "NO_PROXY": "https://127.0.0.1"}),
        ("https", {"HTTPS_PROXY": "socks://127.0.0.1:1", "NO_PROXY": "example.test, *"}),
    ],
)
def test_variables_that_do_not_apply_are_ignored(set_variables, scheme, variables):
    set_variables(variables)
    with socket.create_server(("127.0.0.1", 0)) as gateway:
        first_bytes = read_first_bytes(gateway, f"{scheme}://127.0.0.1:{gateway.getsockname()[1]}")
    assert first_bytes.startswith(b"POST" if scheme == "http" else b"\x16\x03")


@pytest.mark.parametrize("no_proxy", ["", "http://127.0.0.1", "https://127.0.0.1:2"])
def test_applicable_proxy_gets_the_request(set_variables, no_proxy):
    with socket.create_server(("127.0.0.1", 0)) as proxy:
        set_variables({"HTTPS_PROXY": f"127.0.0.1:{proxy.getsockname()[1]}", "NO_PROXY": no_proxy})
        assert read_first_bytes(proxy, "https://127.0.0.1:1") == b"CONNECT"


def test_invalid_applicable_proxy_is_refused_without_its_password(set_variables):
    set_variables({"HTTPS_PROXY": "gopher://user:hidden@127.0.0.1:1"})
    with pytest.raises(ValueError, match="HTTPS_PROXY") as error:
        Client(["https://127.0.0.1:1"], "secret")
    assert "hidden" not in str(error.value)
