import re
import unicodedata

import pytest
from hypothesis import given
from hypothesis import strategies as st

from blindtune.deployment.names import derive_directory_name
from blindtune.deployment.site_list import load_site_list
from blindtune.schema.errors import InputError

CLEAN = 'name,relative_speed\nHôpital Nord,1.5\n"St Mary, London",2\n'


@pytest.mark.parametrize(
    ("file_name", "text"),
    [
        ("sites.csv", CLEAN),
        ("sites.csv", "\ufeff" + CLEAN.replace("\n", "\r\n")),
        ("sites.csv", CLEAN.replace("\n", "\r")),
        ("sites.csv", unicodedata.normalize("NFD", CLEAN)),
        ("sites.csv", "sep=;\nName;Relative Speed;\nHôpital Nord;1,5;\n;;\nSt Mary, London;2;\n"),
        ("sites.tsv", "SPEED\tCity\tHospital\n1.5\tLille\tHôpital\xa0Nord\n2\t\tSt Mary, London"),
        ("sites.csv", 'Members\n\n name , speed \n Hôpital  Nord , 1.5\n "St Mary, London", 2\n\n'),
        (
            "sites.TOML",
            '[[sites]]\nname = "Hôpital Nord"\nrelative_speed = 1.5\n'
            '[[sites]]\nname = "St Mary, London"\nrelative_speed = 2\n',
        ),
    ],
)
def test_saved_variants_give_the_same_list(tmp_path, file_name, text):
    path = tmp_path / file_name
    path.write_bytes(text.encode())
    site_list = load_site_list(path)
    assert [site.name for site in site_list.sites] == ["Hôpital Nord", "St Mary, London"]
    assert site_list.get_relative_speeds() == [1.5, 2.0]
    assert site_list.get_groups() is None


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ("name,speed\na,2\nb,1\n", [2, 1]),
        ("name,Training slots\na,1\nb,4\n", [1, 4]),
        ("name,speed,slots\na,2,1\nb,1,8\nc,0.5,0\nd,1,\ne,1,2\n", [2, 8, 4, 2, 2]),
        ("name,slots\na,0\nb,\n", [1, 1]),
        ("name\na\nb\n", None),
    ],
)
def test_sites_are_grouped_by_speed_times_slots(tmp_path, text, expected):
    (path := tmp_path / "sites.csv").write_text(text)
    assert load_site_list(path).get_roster_options()["relative_speeds"] == expected


def test_groups_and_ignored_columns(tmp_path):
    path = tmp_path / "sites.csv"
    path.write_text("name,group,City\na,North,x\nb,south,y\nc,NORTH,z\nd,south,\n")
    site_list = load_site_list(path)
    assert site_list.get_groups() == [0, 1, 0, 1]
    assert site_list.ignored_columns == ("City",)


@pytest.mark.parametrize(
    ("content", "expected_message"),
    [
        (b"", "no header row"),
        (b"a\nb\n", "no header row"),
        (b"name\na\n", "lists 1 sites"),
        (b"name\na\nA\n", "line 3: name 'A' repeats line 2"),
        (b"name\na\nSt Mary, London\n", "line 3: 2 cells"),
        (b'name\n"a\nb\n', "invalid CSV"),
        (b"Hospital\nname\na\nb\n", "both look like the header"),
        (b"name,group\na,x\nb,x\nc,x.\n", "line 4: group 'x.' has no other site"),
        (b"name,region\na,x\nb,\n", "line 3: region is missing"),
        (b"name,datasets\na,ct\nb,\n", "line 3: datasets is missing"),
        (b"name,datasets\na,ct mri\nb,ct\n", "line 2: dataset 'ct mri'"),
        (b"name,name\na,b\n", "occurs twice"),
        (b"name,speed\na,1\nb,\n", "line 3: relative_speed is missing"),
        (b"name,speed\na,1\n,2\n", "line 3: name '' has 0 characters"),
        (b"name,slots\na,1\nb,-1\n", "line 3: training_slots is '-1'"),
        (b"name,slots\na,1\nb,9999999999\n", "line 3: training_slots is 9999999999"),
        (b"name,speed\na,fast\nb,1\n", "line 2: relative_speed is 'fast'"),
        (b"name,speed\na,nan\nb,1\n", "finite number above 0"),
        (b"name;speed\na;1,500\nb;1\n", "ambiguous"),
        ("name\na\nb\u202e\n".encode(), "U+202E"),
        ("name\nHôpital\nb\n".encode("cp1252"), "save the file as UTF-8"),
        ("name\na\nb\n".encode("utf-16-le"), "save the file as UTF-8"),
        pytest.param(b"name\n" + b"a\n" * 5000, "limit of 4096", id="too-many-rows"),
    ],
)
def test_invalid_list_names_the_cause(tmp_path, content, expected_message):
    path = tmp_path / "sites.csv"
    path.write_bytes(content)
    with pytest.raises(InputError, match=re.escape(expected_message)):
        load_site_list(path)


@given(st.sets(st.text("aAeé-_./\\ 病", min_size=1, max_size=200), max_size=30))
def test_directory_names_are_safe_and_distinct(names):
    directory_names = {derive_directory_name(name) for name in names}
    assert len(directory_names) == len(names)
    assert all(re.fullmatch("[a-z0-9_][a-z0-9_-]{0,63}", name) for name in directory_names)


@pytest.mark.parametrize("heading", ["Key fingerprint", "Fingerprint (SHA-256)", "fingerprints"])
def test_fingerprint_column_is_recognized(tmp_path, heading):
    path = tmp_path / "sites.csv"
    path.write_text(f"name,{heading}\na,12ab\nb,34cd\n")
    assert [site.fingerprint for site in load_site_list(path).sites] == ["12ab", "34cd"]


def test_regions_ignore_letter_case_and_punctuation(tmp_path):
    path = tmp_path / "sites.csv"
    path.write_text("name,region\na,South-East.\nb,south east\n")
    assert load_site_list(path).get_regions() == ["south east"] * 2
