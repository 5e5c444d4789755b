# `add-site` ignored the site list's `group` column

Found by an independent tester of the operator's tools (a model). Eight new sites with two labels were grouped in the order of the arguments,
without a message. A site with `required_mates` then refused the roster, and a signed group is permanent.

**Cause.** `change_membership` passed only the regions and datasets to `change_roster`.

**Fix.** Three or more sites with one label that have never had a group now form one. Like any new group, it takes the members of a dissolved
one, unless those have another new group's label. A label with two sites is still grouped automatically, because a pair would need every site's
consent, but a roster that separates them is refused before it is signed.

**Not changed.** `relative_speed` and `validation_records` guide only `init`, as the reference now says. A label gives the same groups later.

**Tests.** `test_added_sites_get_their_listed_groups` and `test_added_sites_with_one_label_are_never_separated`.

## Three regressions of that fix

An independent tester of roster changes (a model) found that labelled groups took standby sites differently from other groups.

| Bug | Fix |
|---|---|
| A removed site's replacement stayed on standby, because it had never had a group | It joins with its mates, unless such sites are enough for a group of their own |
| The first new group took standby sites up to its size limit, and so separated required mates | It takes whole labels. Only a label that fits in no new group is still split. |
| Only the first dataset's standby sites were taken | `change_roster` starts with another dataset if that activates more sites |
| That fix could leave a dataset without any group, for one more site in another | It applies only if no dataset loses its last group or an earlier site (`test_labelled_sites_leave_no_dataset_without_a_group_for_one_more_site`) |

**Tests.** `test_labelled_sites_take_the_standby_sites_of_whole_labels` and `test_labelled_sites_take_the_standby_sites_of_a_later_dataset`.
