"""Reads client.toml."""

import tomllib
from dataclasses import dataclass, field
from pathlib import Path


@dataclass(frozen=True)
class Config:
    http_endpoints: list[str]
    token: str = field(repr=False)
    ca_file: Path | None


def read_config(path: Path, token: str | None) -> Config:
    """Read `path`, whose ca_file is relative to its directory. `token`, if given, replaces the file's."""
    try:
        fields = tomllib.loads(path.read_text(encoding="utf-8-sig"))
    except (tomllib.TOMLDecodeError, UnicodeDecodeError) as error:
        raise ValueError(f"{path} is not valid TOML in UTF-8: {error}") from None
    endpoints = fields.get("http_endpoints")
    if not isinstance(endpoints, list) or not all(isinstance(endpoint, str) for endpoint in endpoints):
        raise ValueError(f"{path}: http_endpoints must be an array of strings")
    token = fields.get("token") if token is None else token
    if not isinstance(token, str):
        raise ValueError(f"{path}: token must be a string")
    ca_name = fields.get("ca_file")
    if not isinstance(ca_name, str | None):
        raise ValueError(f"{path}: ca_file must be a string")
    return Config(endpoints, token, None if ca_name is None else _resolve_ca_file(path, ca_name))


def _resolve_ca_file(config_path: Path, ca_name: str) -> Path:
    """A local cluster's ca_file is absolute, and moves with its directory."""
    named_path = config_path.parent / ca_name
    sibling_path = config_path.with_name(named_path.name)
    return sibling_path if not named_path.exists() and sibling_path.exists() else named_path
