# Identical files had different versions, depending on a library's location

**Found by** a tester of the launchers' fix (a model), which had caused it. With a library in `libraries/` at two sites and in `vendor/` at two, `create` was refused.

**Cause.** Files of one name, such as two `__init__.py` with only a licence header, entered the version in the order of their absolute paths.

**Fix.** Modules enter without an order, and other files in the order of their nearest directories below the common one. The first fix included that common directory's name, so the same tester's copy in `v1/` had another version.

**Tests.** `test_a_version_does_not_depend_on_the_order_of_its_roots` and `test_a_version_does_not_depend_on_the_name_of_the_common_directory`.
