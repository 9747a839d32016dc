from pathlib import Path

import pytest

from hexmoor import Client
from hexmoor.config import Config, read_config

ENDPOINTS = 'http_endpoints = ["http://127.0.0.1:1"]\n'


def test_byte_order_mark_crlf_and_moved_ca_file_are_read(tmp_path):
    (tmp_path / "ca.pem").touch()
    path = tmp_path / "client.toml"
    text = f'{ENDPOINTS}token = "secret"\nca_file = "{tmp_path / "moved/ca.pem"}"\n'
    path.write_text(text, encoding="utf-8-sig", newline="\r\n")
    assert read_config(path, None) == Config(["http://127.0.0.1:1"], "secret", tmp_path / "ca.pem")
    assert read_config(path, "other").token == "other"


@pytest.mark.parametrize(
    ("text", "cause"),
    [
        (f"{ENDPOINTS}token = secret", "not valid TOML"),
        ('token = "secret"', "http_endpoints must be"),
        (ENDPOINTS, "token must be"),
        (f'{ENDPOINTS}token = "secret\\nsecret"', "printable ASCII"),
        (f'{ENDPOINTS}token = "secret"\nca_file = "absent.pem"', "absent.pem"),
        ('http_endpoints = []\ntoken = "secret"', "non-empty"),
        ('http_endpoints = ["http://gateway.test"]\ntoken = "secret"', "must start with https"),
    ],
)
def test_invalid_file_is_refused_with_its_cause_and_without_the_token(tmp_path: Path, text, cause):
    path = tmp_path / "client.toml"
    path.write_text(text)
    with pytest.raises(ValueError, match=cause) as error:
        Client.from_config(path)
    assert "secret" not in str(error.value)
