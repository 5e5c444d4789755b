# Commands that selected different code had one version

**Found by** testers of the launchers' fix (models), as leads. In the first three cases, 4 real sites with two commands entered one release. `create` is now refused.

| Case | Since |
|---|---|
| `docker run IMAGE@sha256:... python train.py` with two digests | 0.5.0 |
| Two native programs with equal arguments | 0.5.0 |
| `env MODEL=x docker run -e MODEL ...` with two values | The launchers' fix |
| Behind Slurm, a previous version of `./train.py` changed once the original was deleted | The launchers' fix |

**Cause.** The scan dropped the words that select code which it cannot read: all of them beside a file, and otherwise the program and everything before it. In the last case, it looked for the program at the original's path.

**Fix.** Where the scan cannot read the code, the words that select it count. These are each image digest and, without any file, the assignments, the program's name and the arguments. A previous version's words are classified by its copy.

**The fix caused a bug**, which a further tester (a model) found. An option's value such as `bsub -gpu num=1` counted as a variable, so those sites had their own version. After an option, an assignment now counts only for `env`, `sudo` and the options that export variables.

**Cost.** Those versions change, but not that of `docker run IMAGE`. The runtime's name, a program's directory and, beside a file, an image's registry or tag still do not count, so sites that differ in those agree as in 0.5.0. Sites that run one script in images with different digests, or with and without a digest, no longer agree. The scan cannot tell whether the host's script or the image's runs.

**Rejected, on paper.** The content of an installed native program differs between builds of one source, and such sites agree in 0.5.0.

**Tests.** `test_the_words_that_select_code_without_a_file_count` and the two after it. `test_an_image_s_tag_counts_beside_a_script` is an expected failure.
