"""The operator's list of sites, as CSV or TOML."""

import csv
import io
import math
import re
from collections import Counter
from collections.abc import Iterator, Mapping, Sequence
from pathlib import Path
from statistics import median_low
from typing import Any, TypedDict

import msgspec

from blindtune.crypto.fixed_point import MAX_SITE_COUNT
from blindtune.deployment.names import normalize_name
from blindtune.protocol.roster_groups import compute_capacities
from blindtune.schema.errors import InputError
from blindtune.schema.files import load_toml_file, read_text_file
from blindtune.schema.spelling import normalize_label

DELIMITERS = ",;\t|"
# The header must be among the first rows; the rows above it are a title.
MAX_HEADER_ROW = 20
NUMBER_COLUMNS = ("relative_speed", "epsilon", "delta", "minimum_total_noise", "exposure_budget")
COUNT_COLUMNS = ("training_slots", "validation_records", "positive_records", "negative_records")
# The other headings of a field of `ListedSite`, in order of preference.
COLUMN_ALIASES = {
    "name": ("site_name", "hospital_name", "site", "hospital"),
    "relative_speed": ("speed",),
    "training_slots": ("slots",),
    "datasets": ("dataset", "data_sets", "data_set"),
    "positive_records": ("positives",),
    "negative_records": ("negatives",),
}

_MAX_SLOT_COUNT = 10**9
_DATASET_NAME = re.compile(r"[\w-]{1,100}")


class ListedSite(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """`fingerprint` is that of the site's key, as the site reported it over another channel.

    Only `blindtune plan` reads the fields from `epsilon` on, except `validation_records`.
    """

    name: str
    relative_speed: float | None = None
    training_slots: int | None = None
    group: str | int | None = None
    fingerprint: str | None = None
    region: str | int | None = None
    datasets: tuple[str, ...] | None = None
    epsilon: float | None = None
    delta: float | None = None
    validation_records: int | None = None
    positive_records: int | None = None
    negative_records: int | None = None
    minimum_total_noise: float | None = None
    exposure_budget: float | None = None

    @property
    def group_label(self) -> str:
        return normalize_label(self.group)


class RosterOptions(TypedDict, total=False):
    """Keyword arguments of `build_roster`."""

    minimum_cohort_size: int | None
    colluder_count: int | None
    group_size: int | None
    relative_speeds: Sequence[float] | None
    record_counts: Sequence[int] | None
    groups: Sequence[int] | None
    regions: Sequence[str] | None
    dataset_members: Mapping[str, Sequence[int]] | None


class SiteList(msgspec.Struct, frozen=True):
    sites: tuple[ListedSite, ...]
    ignored_columns: tuple[str, ...] = ()

    def get_roster_options(self) -> RosterOptions:
        return RosterOptions(
            relative_speeds=self.get_capacities(),
            record_counts=self.get_record_counts(),
            groups=self.get_groups(),
            regions=self.get_regions(),
            dataset_members=self.get_dataset_members(),
        )

    def get_relative_speeds(self) -> list[float] | None:
        return [site.relative_speed for site in self.sites if site.relative_speed] or None

    def get_capacities(self) -> list[float] | None:
        """Return each site's speed times its slots, with the median slots for a site with none."""
        speeds, counts = self.get_relative_speeds(), [site.training_slots for site in self.sites]
        if not (known := [count for count in counts if count is not None]):
            return speeds
        default_count = median_low(count or max(known) for count in known)
        slot_counts = [default_count if count is None else count for count in counts]
        return compute_capacities(speeds or [1.0] * len(counts), slot_counts)

    def get_record_counts(self) -> list[int] | None:
        """Return each site's `validation_records`, with their median for a site that has none."""
        counts = [site.validation_records or 0 for site in self.sites]
        known = [count for count in counts if count > 0]
        return [count if count > 0 else median_low(known) for count in counts] if known else None

    def get_groups(self) -> list[int] | None:
        """Number the group labels in order of first appearance, ignoring letter case."""
        labels = [site.group_label for site in self.sites if site.group is not None]
        numbers = {label: number for number, label in enumerate(dict.fromkeys(labels))}
        return [numbers[label] for label in labels] or None

    def get_regions(self) -> list[str] | None:
        """Return each site's region, ignoring letter case and punctuation."""
        regions = [str(site.region) for site in self.sites if site.region is not None]
        return [normalize_label(re.sub(r"[-.,_]", " ", region)) for region in regions] or None

    def get_dataset_members(self) -> dict[str, list[int]]:
        """Return the indices of the sites that hold each dataset."""
        members: dict[str, list[int]] = {}
        for index, site in enumerate(self.sites):
            for name in site.datasets or ():
                members.setdefault(name, []).append(index)
        return dict(sorted(members.items()))

    def select_sites(self, names: Sequence[str]) -> "SiteList":
        """Return the entries of `names`, in that order, ignoring letter case."""
        sites = {site.name.casefold(): site for site in self.sites}
        for name in names:
            if name.casefold() not in sites:
                raise InputError(f"the site list must have every member, but lacks {name!r}")
        return SiteList(tuple(sites[name.casefold()] for name in names))


class _SiteListFile(msgspec.Struct, forbid_unknown_fields=True):
    sites: list[ListedSite]


def load_site_list(path: Path) -> SiteList:
    """Read a `.toml` file of `[[sites]]` tables, or a CSV file with a header row."""
    ignored_columns: tuple[str, ...] = ()
    if path.suffix.lower() == ".toml":
        sites = load_toml_file(path, _SiteListFile).sites
        located_sites = [(f"sites[{index}]", site) for index, site in enumerate(sites)]
    else:
        located_sites, ignored_columns = _read_csv_sites(path)
    return SiteList(_validate_sites(path, located_sites), ignored_columns)


def _validate_sites(
    path: Path, located_sites: Sequence[tuple[str, ListedSite]]
) -> tuple[ListedSite, ...]:
    if not 2 <= len(located_sites) <= MAX_SITE_COUNT:
        raise InputError(
            f"{path} lists {len(located_sites)} sites; it needs between 2 and {MAX_SITE_COUNT}"
        )
    sites = []
    locations_by_name: dict[str, str] = {}
    for location, site in located_sites:
        name = normalize_name(site.name, f"{path}, {location}: name")
        if (first := locations_by_name.setdefault(name.casefold(), location)) != location:
            raise InputError(f"{path}, {location}: name {name!r} repeats {first}")
        if site.relative_speed is not None and not 0 < site.relative_speed < math.inf:
            raise InputError(
                f"{path}, {location}: relative_speed is {site.relative_speed}; "
                "it must be a finite number above 0"
            )
        if not 0 <= (site.training_slots or 0) <= _MAX_SLOT_COUNT:
            raise InputError(
                f"{path}, {location}: training_slots is {site.training_slots}; "
                f"it must be between 0 (no limit) and {_MAX_SLOT_COUNT:,}"
            )
        if site.region is not None:
            normalize_name(str(site.region), f"{path}, {location}: region")
        datasets = tuple(dict.fromkeys(map(normalize_label, site.datasets or ())))
        for dataset in datasets:
            if not _DATASET_NAME.fullmatch(dataset):
                raise InputError(
                    f"{path}, {location}: dataset {dataset[:40]!r} must have 1 to 100 letters, "
                    "digits, hyphens and underscores; separate datasets with commas or semicolons"
                )
        sites.append(msgspec.structs.replace(site, name=name, datasets=datasets or None))
    for column in ("relative_speed", "group", "region", "datasets", "fingerprint"):
        missing = [
            location for location, site in located_sites if getattr(site, column) in (None, ())
        ]
        if 0 < len(missing) < len(sites):
            raise InputError(
                f"{path}, {missing[0]}: {column} is missing; give it for every site or for none"
            )
    group_sizes = Counter(site.group_label for site in sites)
    for location, site in located_sites:
        if group_sizes[site.group_label] == 1 and len(group_sizes) < len(sites):
            raise InputError(
                f"{path}, {location}: group {site.group!r} has no other site, so it would not "
                "hide this one; every group needs at least 2"
            )
    return tuple(sites)


def _read_csv_sites(path: Path) -> tuple[list[tuple[str, ListedSite]], tuple[str, ...]]:
    text = read_text_file(path)
    delimiter, header_line, header = _find_header(path, text)
    # Ignoring a heading such as `Key fingerprint` would skip the verification of the sites' keys.
    keys = [
        "fingerprint" if "fingerprint" in key else key for key in map(_normalize_heading, header)
    ]
    columns: dict[str, int] = {}
    for column in ListedSite.__struct_fields__:
        aliases = (column, *COLUMN_ALIASES.get(column, ()))
        if alias := next((alias for alias in aliases if alias in keys), None):
            if keys.count(alias) > 1:
                raise InputError(f"{path}, line {header_line}: column {alias!r} occurs twice")
            columns[column] = keys.index(alias)

    located_sites = []
    for line, row in _iterate_rows(path, text, delimiter):
        if line <= header_line or row == header:
            continue
        if any(row[len(header) :]):
            raise InputError(
                f"{path}, line {line}: {len(row)} cells under {len(header)} headings; "
                f"put a value that contains {delimiter!r} in double quotes"
            )
        cells = {column: row[index] for column, index in columns.items() if index < len(row)}
        location = f"{path}, line {line}"
        numbers: dict[str, Any] = {
            key: parse_cell(key, cells.get(key, ""), location)
            for keys, parse_cell in ((NUMBER_COLUMNS, _parse_number), (COUNT_COLUMNS, _parse_count))
            for key in keys
        }
        site = ListedSite(
            cells.get("name", ""),
            group=cells.get("group") or None,
            region=cells.get("region") or None,
            datasets=tuple(re.findall(r"[^,;|\s][^,;|\r\n]*", cells.get("datasets", ""))),
            fingerprint=cells.get("fingerprint") or None,
            **numbers,
        )
        if _normalize_heading(site.name) in ("total", "totals", "grand_total", "sum"):
            raise InputError(f"{location}: {site.name!r} looks like a row of totals; delete it")
        if _is_name_heading(site.name):
            raise InputError(
                f"{path}: lines {header_line} and {line} both look like the header; keep one"
            )
        located_sites.append((f"line {line}", site))
        if len(located_sites) > MAX_SITE_COUNT:
            raise InputError(f"{path} lists more than the limit of {MAX_SITE_COUNT} sites")
    used_indices = set(columns.values())
    ignored = (heading for index, heading in enumerate(header) if index not in used_indices)
    return located_sites, tuple(filter(None, ignored))


def _find_header(path: Path, text: str) -> tuple[str, int, list[str]]:
    """Return the delimiter, line number and cells of the first row that has a name heading."""
    for line, content in enumerate(io.StringIO(text, newline=""), start=1):
        if line > MAX_HEADER_ROW:
            break
        for delimiter in DELIMITERS:
            cells = next(csv.reader([content[:4096]], delimiter=delimiter, skipinitialspace=True))
            # `name;` normalizes to `name` under every delimiter, so require a split.
            is_split = len(cells) > 1 or not set(DELIMITERS) & set(content)
            if is_split and any(map(_is_name_heading, cells)):
                return delimiter, line, [cell.strip() for cell in cells]
    raise InputError(
        f"{path}: no header row with a `name` column in the first {MAX_HEADER_ROW} lines"
    )


def _iterate_rows(path: Path, text: str, delimiter: str) -> Iterator[tuple[int, list[str]]]:
    """Yield the line number and the trimmed cells of each non-empty row."""
    lines = io.StringIO(text, newline="")
    reader = csv.reader(lines, delimiter=delimiter, skipinitialspace=True, strict=True)
    try:
        for row in reader:
            cells = [cell.strip() for cell in row]
            if any(cells):
                yield reader.line_num, cells
    except csv.Error as error:
        raise InputError(f"{path}, line {reader.line_num}: invalid CSV: {error}") from error


def _normalize_heading(heading: str) -> str:
    return "_".join(re.findall(r"[^\W_]+", heading.casefold()))


def _is_name_heading(cell: str) -> bool:
    return _normalize_heading(cell) in ("name", *COLUMN_ALIASES["name"])


def _parse_number(column: str, text: str, location: str) -> float | None:
    if not text:
        return None
    if re.fullmatch(r"[1-9]\d{0,2},\d{3}", text):
        raise InputError(
            f"{location}: {column} {text!r} is ambiguous; "
            "use a decimal point and no thousands separator"
        )
    try:
        return float(text.replace(",", "."))
    except ValueError as error:
        raise InputError(f"{location}: {column} is {text[:40]!r}; it must be a number") from error


def _parse_count(column: str, text: str, location: str) -> int | None:
    """Parse an integer, with optional thousands separators or a fraction of one or two zeros."""
    if not text:
        return None
    match = re.fullmatch(r"(\d{1,15}|\d{1,3}(?:[,.'\s]\d{3}){1,4})(?:[.,]00?)?", text)
    if match is None:
        raise InputError(f"{location}: {column} is {text[:40]!r}; it must be an integer")
    return int(re.sub(r"\D", "", match[1]))
