#!/bin/sh
# Writes commit cf0e848's product and search benchmark to the directory $1, under other package names.
set -eu
mkdir -p "$1/previous_blindtune" "$1/previous_benchmark"
git archive cf0e848:src/blindtune | tar -x -C "$1/previous_blindtune"
git archive cf0e848:benchmarks/search | tar -x -C "$1/previous_benchmark"
git archive cf0e848:benchmarks leakage budget_regret.py | tar -x -C "$1/previous_benchmark"
find "$1/previous_blindtune" "$1/previous_benchmark" -name '*.py' -exec sed -i \
    -e 's/from blindtune/from previous_blindtune/' -e 's/benchmarks\.search/previous_benchmark/' \
    -e 's/from benchmarks\./from previous_benchmark./' {} +
