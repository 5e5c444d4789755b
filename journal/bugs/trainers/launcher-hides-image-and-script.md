# A launcher hid a container image, or a script that it ran

**Found by** a tester of the launchers' fix (a model). In both cases an edit raised no alarm, and a pinned study released another score.

| Case | Cause | Fix |
|---|---|---|
| `#SBATCH --container-image=...` in `job.sh`, or that option of `submit.sh`. The first was a regression of that fix. | Comments and a launcher's options were dropped. | A script with such a directive is no launcher, and the words that select an image always count. |
| A script that runs `"$@"`, and then `sh score.sh` | Every shell script that a launcher named was omitted with it. | Only sourced scripts and further launchers are. |

The scan then still [missed many launchers](launcher-syntax.md).

**Tests.** `test_arguments_identify_a_program_that_the_host_lacks` and `test_a_script_with_its_own_program_is_no_launcher`.
