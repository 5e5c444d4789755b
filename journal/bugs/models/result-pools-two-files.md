# The result pooled the releases of two different files

A tester (a model) saw it in the code. After `extend`, `confirm` or a lost file, a configuration without a confirmation was trained again, and the result rule pooled both files' releases. The interval is promised for one file.

**Fix.** Once the new file has a release, the search gets the earlier one with the noise of an outage, which it ignores. The log and the exports keep it.

**Cost.** One release less for that configuration.

**Test.** `test_result_has_no_release_of_a_replaced_file`. On real processes, with a trainer whose accuracy varies by 0.05 between runs, the downloaded file was inside the interval in all 17 checks of three studies:
after a killed leader and an emptied replica, `extend`, `confirm`, `cancel`, and a restore.
One of them trained an unseeded PyTorch network of 276 kB instead, with three workers on one link of 2 Mbit/s and 600 ms, and each site connection on another.
