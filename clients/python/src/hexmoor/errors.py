"""The error of a call, and the codes that a retry can cure."""

RETRYABLE_CODES = frozenset(
    {"gateway_unavailable", "ledger_unavailable", "overloaded", "sequencer_unavailable", "timeout"}
)


class HexmoorError(Exception):
    """A failed call. `code` is one of the API's codes, such as `forbidden` or `timeout`."""

    def __init__(self, code: str, message: str, *, may_have_effect: bool = False) -> None:
        super().__init__(code, message)
        self.code = code
        self.message = message
        self.may_have_effect = may_have_effect

    def __str__(self) -> str:
        return f"{self.code}: {self.message}"
