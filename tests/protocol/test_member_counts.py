"""Counting the members of groups must not depend on what the C stack held before."""

import ctypes

import numpy as np
import pytest

from blindtune.protocol.roster_datasets import DEFAULT_DATASET, build_dataset

SIGNALLING_NAN, WORD_COUNT = 0x7FA00000, 16384


class StackWords(ctypes.Structure):
    _fields_ = (("words", ctypes.c_uint32 * WORD_COUNT),)


def fill_stack_with_nans():
    """An argument that is passed by value is copied to the stack."""
    get_process_id = ctypes.CDLL(None).getpid
    get_process_id.argtypes = [StackWords]
    get_process_id(StackWords((SIGNALLING_NAN,) * WORD_COUNT))


@pytest.mark.filterwarnings("error")
@pytest.mark.parametrize("cohort_count", [2, 3])
def test_counting_five_groups_raises_no_floating_point_warning(cohort_count):
    dataset = build_dataset(DEFAULT_DATASET, 10, [(2 * index, 2 * index + 1) for index in range(5)])
    groups = np.ones((cohort_count, len(dataset.group_sizes)), np.bool_)
    fill_stack_with_nans()
    assert dataset.count_members(groups).tolist() == [10] * cohort_count
