"""Which entry of a site's policy serves a version of a trainer, and which version a study pins."""

from collections import Counter
from collections.abc import Iterable

from blindtune.protocol.messages import DatasetProfile
from blindtune.schema.errors import InputError


def map_versions_to_entries(dataset: DatasetProfile, trainer: str) -> dict[str, str]:
    """Return the name of the entry that serves each offered version of `trainer`."""
    entries: dict[str, str] = {}
    for name, limits in dataset.trainer_limits.items():
        if limits.version and name in (dataset.trainers or ()):
            if name == trainer:
                entries[limits.version] = name
            elif limits.previous_version_of == trainer:
                entries.setdefault(limits.version, name)
    return entries


def find_entry(dataset: DatasetProfile, trainer: str, version: str | None) -> str | None:
    """Return the entry that serves a study that pins `version`, or None if no entry does."""
    return map_versions_to_entries(dataset, trainer).get(version) if version else trainer


def choose_version(
    datasets: Iterable[DatasetProfile], trainer: str, minimum_site_count: int
) -> str | None:
    """Return the version that is current at most sites, or None if no site declares one.

    Versions that `minimum_site_count` sites offer, as current or previous ones, take precedence.
    """
    offer_counts, current_counts = Counter[str](), Counter[str]()
    for dataset in datasets:
        for version, entry in map_versions_to_entries(dataset, trainer).items():
            offer_counts[version] += 1
            current_counts[version] += entry == trainer
    ranks = {
        version: (count >= minimum_site_count, current_counts[version], count)
        for version, count in offer_counts.items()
    }
    best_rank = max(ranks.values(), default=None)
    versions = sorted(version for version, rank in ranks.items() if rank == best_rank)
    if len(versions) > 1 and offer_counts[versions[0]] >= minimum_site_count:
        raise InputError(
            f"equally many sites run the versions {versions} of trainer {trainer!r}; "
            "set trainer_version to one of them"
        )
    return versions[0] if versions else None
