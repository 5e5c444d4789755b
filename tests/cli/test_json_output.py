import json

from blindtune.cli.connection import print_json


def test_json_output_escapes_terminal_controls_and_keeps_its_value(capsys):
    value = {"Hôpital \\\x9b8m": "\x1b\u202e"}
    print_json(value)
    output = capsys.readouterr().out
    assert json.loads(output) == value
    assert "Hôpital" in output and output.replace("\n", "").isprintable()
