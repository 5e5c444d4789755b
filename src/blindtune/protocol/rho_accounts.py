"""A site's permanent rho charges, in the form that its ledger and the log exchange.

Each charge is priced once, and added to one account of its dataset. An account only grows, and
all its copies describe one sequence of charges. So the higher of two copies includes the lower
one, and the maximum per account is the union of a ledger and a log, whatever either has lost.

| Account id | Charges |
|---|---|
| A roster version | Those of that version's plans. A restored log continues under a new version. |
| From `MIN_SESSION_ACCOUNT` | What one agent process charged outside plans: mostly failures |
| `FORMER_FAILURE_ACCOUNT` | The failures of formats 1 to 3 |
| `OVERLAP_ACCOUNT` | Those of them that plans charged again. It is subtracted. |
"""

from collections.abc import Mapping
from typing import TypeVar

OVERLAP_ACCOUNT = -1
FORMER_FAILURE_ACCOUNT = 0
MIN_SESSION_ACCOUNT = 2**56
# Per site and dataset. A session adds to an earlier session's account once half of them exist.
MAX_ACCOUNT_COUNT = 4096
# The log sums in floating point.
RELATIVE_TOLERANCE = 1e-10

Amount = TypeVar("Amount", int, float)


def derive_session_account(session_key: bytes) -> int:
    return MIN_SESSION_ACCOUNT + int.from_bytes(session_key[:7])


def sum_accounts(accounts: Mapping[int, Amount]) -> Amount:
    return sum(accounts.values()) - 2 * accounts.get(OVERLAP_ACCOUNT, 0)


def find_higher_accounts(
    accounts: Mapping[str, Mapping[int, float]], others: Mapping[str, Mapping[int, float]]
) -> dict[str, dict[int, float]]:
    """Return, by dataset, those of `accounts` with charges that `others` lack."""
    higher: dict[str, dict[int, float]] = {}
    for name, amounts in accounts.items():
        for account, amount in amounts.items():
            if amount > others.get(name, {}).get(account, 0) * (1 + RELATIVE_TOLERANCE):
                higher.setdefault(name, {})[account] = amount
    return higher
