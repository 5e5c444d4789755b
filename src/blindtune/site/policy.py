"""A site's policy file: its datasets, their budgets and trainers, and its allowed studies."""

from fnmatch import fnmatchcase
from pathlib import Path
from typing import Annotated, Any, NamedTuple

import msgspec
from msgspec import Meta
from msgspec.structs import force_setattr

from blindtune.deployment.names import format_fingerprint, match_fingerprint
from blindtune.metrics.blocks import BLOCK_COUNT
from blindtune.metrics.catalog import parse_metric
from blindtune.privacy.accounting import MAX_EPSILON, compute_rho_budget
from blindtune.privacy.exposure import DEFAULT_EXPOSURE_BUDGET
from blindtune.privacy.planner import SiteBudget
from blindtune.protocol.messages import DatasetProfile, Exposure, SiteProfile, StudyTerms
from blindtune.protocol.profile_limits import validate_profile
from blindtune.protocol.roster import Roster
from blindtune.protocol.roster_datasets import DEFAULT_DATASET
from blindtune.protocol.roster_groups import DEFAULT_GROUP_SIZE
from blindtune.protocol.roster_history import (
    compute_effective_group_size,
    find_unsafe_groups,
    name_groups,
)
from blindtune.schema.errors import InputError
from blindtune.schema.files import convert_mapping, read_toml_file
from blindtune.schema.proxy_url import parse_proxy
from blindtune.schema.spelling import normalize_label
from blindtune.schema.study import MAX_TOTAL_NOISE, Name, PositiveInt
from blindtune.site.trainer_policy import TrainerPolicy

DEFAULT_DELTA = 1e-6
# `positive_records` is a lower bound, so not all the other records are negative.
DEFAULT_NEGATIVE_FRACTION = 0.75


class DeclaredCounts(NamedTuple):
    """0 stands for an undeclared count."""

    validation_records: int
    positive_records: int
    negative_records: int


class DatasetPolicy(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """One dataset. With `epsilon`, it has a budget of its own, which the ledger keeps by its name.

    The spending of a renamed or removed dataset counts against every budget.

    Attributes:
        epsilon: The lifelong privacy budget of one validation record, over all studies. It is
            required unless `shares_budget_with` is set. With 0, the site declines everything.
        delta: The other parameter of that budget. Keep it far below 1 / `validation_records`.
        exposure_budget: The lifelong budget for releases that split the site's group.
        shares_budget_with: The dataset whose budget this one spends, because they share patients.
        validation_records: Required. Unless it is 1, it must equal the number of a trainer's
            predictions. With a trainer that returns its own score, too high a number overspends the
            budget unnoticed. A trainer with `shared_models` needs the true number.
        positive_records: A lower bound on the validation records with label 1, which AUC and
            related metrics need. The coordinator sees it, so round down.
        negative_records: The same for label 0. By default it is 3/4 of the other records.
        trainers: The dataset's trainers, by name.
    """

    epsilon: Annotated[float, Meta(ge=0, le=MAX_EPSILON)] | None = None
    delta: Annotated[float, Meta(gt=0, lt=1)] = DEFAULT_DELTA
    exposure_budget: Exposure = DEFAULT_EXPOSURE_BUDGET
    shares_budget_with: Name | None = None
    validation_records: PositiveInt | None = None
    positive_records: PositiveInt | None = None
    negative_records: PositiveInt | None = None
    trainers: dict[str, TrainerPolicy] = {}

    def __post_init__(self) -> None:
        if self.shares_budget_with:
            force_setattr(self, "shares_budget_with", normalize_label(self.shares_budget_with))

    def get_record_counts(self) -> DeclaredCounts:
        total, positive = self.validation_records or 0, self.positive_records or 0
        default = max(int(DEFAULT_NEGATIVE_FRACTION * (total - positive)), 1) if positive else 0
        return DeclaredCounts(total, positive, self.negative_records or default)

    def check_fields(self) -> None:
        if self.shares_budget_with is None:
            if self.epsilon is None:
                raise InputError("missing required field `epsilon`")
        elif (self.epsilon, self.delta, self.exposure_budget) != _NO_BUDGET:
            raise InputError("shares_budget_with excludes epsilon, delta and exposure_budget")
        total, positive, negative = self.get_record_counts()
        if not total:
            raise InputError("missing required field `validation_records`")
        if positive + negative > total:
            raise InputError(
                f"positive_records = {positive} and negative_records = {negative} together exceed "
                f"validation_records = {total}"
            )
        for name, trainer in self.trainers.items():
            current_names = [
                key for key, item in self.trainers.items() if not item.previous_version_of
            ]
            if trainer.previous_version_of not in (None, *current_names):
                raise InputError(
                    f"previous_version_of = {trainer.previous_version_of!r} of trainer {name!r} "
                    f"must be one of {current_names}"
                )
            current = self.trainers[trainer.previous_version_of or name]
            # A study's charges follow the trust of the trainer that it names.
            if trainer.get_limits().shared_models != current.get_limits().shared_models:
                raise InputError(
                    f"trainers {name!r} and {trainer.previous_version_of!r} may differ in "
                    "shared_models only by their template"
                )
            if trainer.shared_models and total == 1:
                raise InputError(
                    f"trainer {name!r} has shared_models, so it predicts the records with the "
                    "indices below validation_records = 1; set that to the number of records"
                )
            if (
                trainer.shared_models
                and trainer.shared_models.accept_untrusted
                and total < BLOCK_COUNT
            ):
                raise InputError(f"accept_untrusted needs validation_records >= {BLOCK_COUNT}")
            for kind in trainer.metrics:
                if parse_metric(kind).needs_class_counts and not positive:
                    raise InputError(f"metric {kind!r} of trainer {name!r} needs positive_records")


_NO_BUDGET = (None, DEFAULT_DELTA, DEFAULT_EXPOSURE_BUDGET)


class SitePolicy(DatasetPolicy, frozen=True, kw_only=True):
    """A site's policy.

    The budgets, record counts and trainers at its top level are those of the dataset `default`.

    Attributes:
        format_version: The version of this file's format.
        minimum_total_noise: The site declines studies with less noise on a total, as a fraction of
            the score range, or with over 16 such totals per trial.
        consented_cohort_size: The lowest K that the site accepts. It is required if K is below two
            thirds of the sites, or if 2K <= n + c.
        consented_group_size: The lowest effective group size that the site accepts, as `kit show`
            reports it. Groups of 3 count as 4 while the mean size is at least 3.3.
        required_mates: Sites that this one trusts not to collude. The agent starts only if they are
            in exactly its groups. Give a list of names, or a table of their key fingerprints. A
            name alone stands for the only key that it has had.
        max_failed_trainings: The agent blocks a trainer after this many failures, until `site
            clear-alarms`, which also resets the count.
        training_slots: The number of concurrent trainings. The others wait, oldest first.
        allowed_studies: Shell-style patterns of study names. There can be 1,000 with 32,000
            characters in all, 256 of them non-ASCII in [sets], and 8 unclosed [ in a pattern.
        allowed_record_caps: Has no effect. Stored policies can have it.
        proxy: `http://[user:password@]host:port` of a CONNECT proxy that does not intercept TLS,
            with Basic authentication or none. Write the credentials as they are, in single quotes,
            but % as %25. The proxy environment variables are ignored.
        datasets: One table for each dataset of the roster that the site serves, if the roster has
            named datasets.
    """

    format_version: int = 1
    minimum_total_noise: Annotated[float, Meta(ge=0, le=MAX_TOTAL_NOISE)] = 0.2
    consented_cohort_size: Annotated[int, Meta(ge=2)] | None = None
    consented_group_size: Annotated[int, Meta(ge=1, le=DEFAULT_GROUP_SIZE)] = DEFAULT_GROUP_SIZE
    required_mates: tuple[str, ...] | dict[str, str] = ()
    max_failed_trainings: PositiveInt = 200
    training_slots: Annotated[int, Meta(ge=1, le=1024)] = 1
    allowed_studies: tuple[str, ...] = ("*",)
    allowed_record_caps: tuple[PositiveInt, ...] = ()
    proxy: str | None = None
    datasets: dict[Name, DatasetPolicy] = {}

    def __post_init__(self) -> None:
        if self.format_version != 1:
            raise InputError(f"format_version = {self.format_version} must be 1 in this release")
        if self.proxy is not None:
            parse_proxy(self.proxy, "proxy")
        super().__post_init__()
        # The roster has the names in lower case.
        datasets = {normalize_label(name): dataset for name, dataset in self.datasets.items()}
        if len(datasets) < len(self.datasets):
            raise InputError(
                f"two of the datasets {list(self.datasets)} differ only in letter case"
            )
        force_setattr(self, "datasets", datasets)
        self._check_datasets()
        validate_profile(
            SiteProfile(None, self.training_slots, self.describe_datasets(), self.allowed_studies)
        )

    def _check_datasets(self) -> None:
        datasets = self.get_datasets()
        for name, dataset in datasets.items():
            try:
                dataset.check_fields()
                owner = datasets.get(dataset.shares_budget_with or name)
                if owner is None or owner.shares_budget_with:
                    raise InputError(
                        f"shares_budget_with = {dataset.shares_budget_with!r} must name a dataset "
                        "that has an epsilon"
                    )
            except InputError as error:
                prefix = "" if dataset is self else f"dataset {name!r}: "
                raise InputError(f"{prefix}{error}") from error

    def get_datasets(self) -> dict[str, DatasetPolicy]:
        """Return every dataset by name, that of the top-level fields included."""
        unset = DatasetPolicy()
        names = [n for n in unset.__struct_fields__ if getattr(self, n) != getattr(unset, n)]
        if self.datasets and not names:
            return self.datasets
        if DEFAULT_DATASET in self.datasets or (self.datasets and not self.validation_records):
            raise InputError(f"{names[0]} must be in a dataset's table, and not at the top level")
        return {DEFAULT_DATASET: self, **self.datasets}

    def describe_datasets(self) -> dict[str, DatasetProfile]:
        """Return what the site declares about each dataset, and enforces for it."""
        return {name: self._describe_dataset(name) for name in self.get_datasets()}

    def _describe_dataset(self, name: str) -> DatasetProfile:
        dataset = self.get_datasets()[name]
        budget_name = dataset.shares_budget_with or name
        owner = self.get_datasets()[budget_name]
        total, positive, negative = dataset.get_record_counts()
        rho_budget = compute_rho_budget(owner.epsilon, owner.delta)
        return DatasetProfile(
            budget=SiteBudget(rho_budget, total, self.minimum_total_noise, positive, negative),
            exposure_budget=owner.exposure_budget,
            budget_name=budget_name,
            trainers={key: trainer.metrics for key, trainer in dataset.trainers.items()},
            trainer_limits={key: trainer.get_limits() for key, trainer in dataset.trainers.items()},
        )

    def list_trainers(self) -> list[tuple[str, str]]:
        """Return pairs of a dataset's name and a trainer's name."""
        return [(key, name) for key, item in self.get_datasets().items() for name in item.trainers]

    def get_trainer(self, dataset_name: str, trainer_name: str) -> TrainerPolicy:
        return self.get_datasets()[dataset_name].trainers[trainer_name]

    def check_roster(self, roster: Roster, site_name: str = "") -> None:
        """Raise InputError unless the site `site_name` accepts the roster's K and groups."""
        self._check_cohort_size(roster)
        if not any(dataset.name in self.get_datasets() for dataset in roster.datasets):
            raise InputError(
                f"the policy has the datasets {list(self.get_datasets())}, but the roster has "
                f"{[dataset.name for dataset in roster.datasets]}; add a [datasets.NAME] table"
            )
        self._check_group_size(roster)
        self._check_mates(roster, site_name)

    def _check_mates(self, roster: Roster, site_name: str) -> None:
        other_names = {site.name for site in roster.sites} - {site_name}
        for mate in self.required_mates:
            if not (names := [name for name in other_names if name.casefold() == mate.casefold()]):
                raise InputError(
                    f"required_mates has {mate!r}, which is no other site of the roster"
                )
            for group in name_groups(roster.sites, roster.list_all_groups()):
                if any((site_name in group) != (name in group) for name in names):
                    raise InputError(
                        f"required_mates has {mate!r}, but the group {sorted(group)} separates it "
                        "from this site; ask the operator to give both the same group"
                    )
            self._check_mate_key(
                mate, [site.identity_key for site in roster.sites if site.name in names]
            )

    def _check_mate_key(self, mate: str, keys: list[bytes]) -> None:
        """The roster's signer can give a name to a key of its own. `keys` has the latest last."""
        if isinstance(self.required_mates, dict):
            is_trusted = match_fingerprint(self.required_mates[mate], format_fingerprint(keys[-1]))
        else:
            is_trusted = len(set(keys)) == 1
        if not is_trusted:
            raise InputError(
                f"required_mates has {mate!r}, but the roster gives that name another key; ask "
                "that site for the key fingerprint that `blindtune kit request` printed there, and "
                f'set required_mates = {{ "{mate}" = "FINGERPRINT" }}'
            )

    def _check_group_size(self, roster: Roster) -> None:
        # Every site checks all groups, which also protects the sites that have left.
        group_size = compute_effective_group_size(roster)
        if group_size < self.consented_group_size:
            unsafe = sorted(map(sorted, find_unsafe_groups(roster)))
            cause = (
                f"the group {unsafe[0]} overlaps one of another version or dataset, so totals can "
                "reveal a single site's score; the operator's `consortium reissue-roster` ends that"
                if unsafe
                else "many totals reveal more about a site's mean score"
            )
            raise InputError(
                f"the roster's effective group size is {group_size}, below consented_group_size = "
                f"{self.consented_group_size}: {cause}; to take part anyway, set "
                f"consented_group_size = {group_size} in the policy"
            )

    def _check_cohort_size(self, roster: Roster) -> None:
        size = roster.minimum_cohort_size
        has_consent = self.consented_cohort_size is not None and self.consented_cohort_size <= size
        if (risk := roster.describe_cohort_risk()) and not has_consent:
            raise InputError(
                f"the roster's {risk}; to take part anyway, "
                f"set consented_cohort_size = {size} in the policy"
            )

    def find_violation(self, terms: StudyTerms) -> str | None:
        """Return why the site declines the study, or None if the policy allows it."""
        if not any(fnmatchcase(terms.name, pattern) for pattern in self.allowed_studies):
            return f"study {terms.name!r} does not match allowed_studies"
        if (terms.dataset, terms.trainer) not in self.list_trainers():
            return f"trainer {terms.trainer!r} of dataset {terms.dataset!r} is not in the policy"
        try:
            self.get_trainer(terms.dataset, terms.trainer).get_limits().check_terms(terms)
        except InputError as error:
            return str(error)
        return None


def load_policy(path: Path) -> SitePolicy:
    mapping = read_toml_file(path)
    _check_named_tables(mapping, str(path))
    return convert_mapping(mapping, SitePolicy, str(path))


def _check_named_tables(mapping: dict[str, Any], source: str) -> None:
    """Convert each trainer and dataset by itself, so that an error names it."""
    for kind, struct_type in (("trainer", TrainerPolicy), ("dataset", DatasetPolicy)):
        tables = mapping.get(f"{kind}s")
        for name, table in tables.items() if isinstance(tables, dict) else ():
            if isinstance(table, dict):
                _check_named_tables(table, f"{source}: {kind} {name!r}")
            convert_mapping(table, struct_type, f"{source}: {kind} {name!r}")
