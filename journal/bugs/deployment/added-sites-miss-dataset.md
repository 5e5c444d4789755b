# Added sites were on standby in a dataset that they all hold

Found by an independent tester of the operator's tools (a model). One of 12 sites lacked ct, so its three mates were on standby there. Four new sites
with ct and mri formed a mixed group with those three, who kept their group in mri. All four were then on standby in mri, for good.

**Cause.** `change_roster` regroups one dataset after the other, and the first one with standby sites took the new sites. Labelled groups did the same.

**Fix.** If a new site's mate keeps another group in one of the new site's datasets, `change_roster` also tries the mixed groups without the earlier
sites that keep a group, and without the new sites that hold such a dataset. It signs the valid candidate with the most active sites, and then the
most datasets for the new ones. A label that names the standby sites still takes them.

**Rejected.** Never mixing such sites would leave three new sites without any group, and could keep a dataset below K.

**Cost.** The three mates stay on standby in ct, as the reference says, until their fourth member holds it.

**Tests.** `test_added_sites_lose_no_dataset_to_a_mate_that_has_another_group` and `test_added_sites_regroup_the_standby_sites_that_a_dataset_needs_for_k`.
