"""A function gets its arguments through wrappers, and in the further ranks that it starts."""

import functools

import pytest

from blindtune.site.training.runner.arguments import OPTIONAL_ARGUMENTS, list_optional_arguments

REQUIRED = dict.fromkeys(("params", "epochs", "completed_epochs", "checkpoint_directory"))


def train_with_seed(params, epochs, completed_epochs, checkpoint_directory, seed=0):
    return seed


def train_without_seed(params, epochs, completed_epochs, checkpoint_directory):
    return 0


def wrap_in_closure(function):
    return lambda *args, **kwargs: function(*args, **kwargs)


def wrap_declared(function):
    return functools.wraps(function)(wrap_in_closure(function))


class CallableWrapper:
    def __init__(self, function):
        self.function = function

    def __call__(self, **kwargs):
        return self.function(**kwargs)


WRAPPERS = [
    wrap_in_closure,
    wrap_declared,
    CallableWrapper,
    functools.cache,
    lambda function: CallableWrapper(function).__call__,
    lambda function: functools.partial(lambda inner, **kwargs: inner(**kwargs), function),
]


def call_with_seed(function):
    return function(**REQUIRED, **dict.fromkeys(list_optional_arguments(function), 7))


@pytest.mark.parametrize("outer", WRAPPERS)
@pytest.mark.parametrize("inner", WRAPPERS)
def test_wrappers_pass_exactly_what_the_function_accepts(outer, inner):
    assert call_with_seed(outer(inner(train_with_seed))) == 7
    assert call_with_seed(outer(inner(train_without_seed))) == 0


def test_a_wrapper_gets_the_arguments_that_it_uses_itself():
    @functools.wraps(train_without_seed)
    def name_seed(seed=0, **kwargs):
        return seed + train_without_seed(**kwargs)

    def pop_seed(**kwargs):
        return kwargs.pop("seed", 0) + train_without_seed(**kwargs)

    assert call_with_seed(name_seed) == call_with_seed(pop_seed) == 7


def test_a_function_with_kwargs_gets_every_argument():
    assert list_optional_arguments(lambda params, **kwargs: len(kwargs)) == list(OPTIONAL_ARGUMENTS)


async def test_a_rank_that_is_started_from_argv_gets_the_same_arguments(open_backend):
    source = """
        import os, subprocess, sys
        def train(checkpoint_directory, **arguments):
            path = checkpoint_directory / "arguments"
            if "LOCAL_RANK" in os.environ:
                path.write_text(repr(arguments))
                return 0.25
            environment = {**os.environ, "LOCAL_RANK": "1"}
            subprocess.check_call([sys.executable, *sys.argv], env=environment, cwd="/")
            assert path.read_text() == repr(arguments) and "seed" in arguments
            return 0.75
    """
    driver = await open_backend(source)
    assert await driver.train_trial() == 0.75
