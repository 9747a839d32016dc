from datetime import UTC, datetime
from uuid import UUID

import pytest

from hexmoor import create_id, derive_id

UETR = UUID("eb6305c9-1f7f-49de-aed0-16487c27b42d")


@pytest.mark.parametrize("time", ["2027-01-09T12:00:00.250Z", "2027-01-09T13:00:00.250999+01:00"])
def test_derived_id_equals_the_specified_example(time):
    assert derive_id(datetime.fromisoformat(time), UETR) == UUID("01a2fa51-e2fa-783a-95b7-ad137c84fe4c")


@pytest.mark.parametrize(
    ("time", "cause"),
    [(datetime.fromisoformat("2027-01-09"), "no time zone"), (datetime(1969, 1, 1, tzinfo=UTC), "before 1970")],
)
def test_invalid_creation_time_is_an_error(time, cause):
    with pytest.raises(ValueError, match=cause):
        derive_id(time, UETR)


def test_created_ids_are_distinct_and_of_version_7():
    ids = {create_id() for _ in range(1000)}
    assert len(ids) == 1000
    assert {transfer_id.version for transfer_id in ids} == {7}
