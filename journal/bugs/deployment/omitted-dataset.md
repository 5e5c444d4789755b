# A site list without a dataset was signed, and the dataset kept its members

A lead of an independent tester of the operator's tools (a model). `reissue-roster --site-list` exited with 0 after ct was removed from every row,
and every site stayed active in ct.

**Cause.** `change_roster` changes only the datasets that it is given, and a list has no entry for a dataset without members.

**Fix.** All three membership commands refuse such a list before they sign. The error says how to stop using a dataset: the sites remove it from
their policies. A list without a `datasets` column, and the dataset `default`, work as before.

**Not changed.** A roster still cannot drop a dataset. Its groups restrict all later groups, and its studies' results refer to its members.

**Test.** `test_a_site_list_that_omits_a_named_dataset_is_refused`.
