"""The quotas in force: a fold over the log's records, which replicas and audits share."""

import msgspec

from blindtune.protocol.records import EqualQuotaSet, QuotaSet
from blindtune.schema.quotas import Quota, QuotaOverride


class QuotaTable(msgspec.Struct):
    """A user's override precedes `default_override`, which precedes `equal_quota`."""

    equal_quota: Quota = Quota()
    default_override: QuotaOverride = QuotaOverride()
    user_overrides: dict[str, QuotaOverride] = {}
    revision: int = 0

    def get_override(self, user: str | None) -> QuotaOverride:
        """Return the override of `user`, or for None that of the default."""
        if user is None:
            return self.default_override
        return self.user_overrides.get(user, QuotaOverride())

    def get_default(self) -> Quota:
        return self.default_override.apply_to(self.equal_quota)

    def get_quota(self, owner: str | None) -> Quota:
        """A study without an owner has no limits."""
        return Quota() if owner is None else self.get_override(owner).apply_to(self.get_default())

    def apply_event(self, event: QuotaSet | EqualQuotaSet) -> None:
        if isinstance(event, EqualQuotaSet):
            self.equal_quota = event.quota
            return
        self.revision += 1
        if event.user is None:
            self.default_override = event.override
        else:
            self.user_overrides[event.user] = event.override
