# Datasets and regions in the roster

## Problem

A study that 9 of 12 sites could serve had no cohort of whole groups, because the one set of groups
mixed sites with and without the data. Adding a field to `Roster` would also have changed the digest
of every signed roster, since the digest covered whatever msgspec encoded.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| What the signature covers | An explicit list of fields. A new one appears only when it differs from its default, so a roster of `cf0e848` keeps its digest and signature. | `omit_defaults`: it also drops `revoked` and `format_version`, which old digests include. |
| n in 2K > n + c | The sites that are active in any dataset | Each dataset's count is less strict, but K is one constant to which a site consents once. |
| A dataset below K | The roster is invalid | Allowing it would let every study on it wait for ever. The cost: a revocation can need a lower K. |
| Regions | Each region forms its own groups and absorbs its remainder. Regions below the group size are pooled, with the next smallest if that is not enough. | Sorting by (region, speed) and cutting every 4 sites puts a group across most borders, so one region's outage splits groups in its neighbors. |
| Changes | The standby rules run per dataset, on that dataset's former groups | Regrouping when a region changes would weaken the exposure bound. |

One run with 12 real agents had a dataset of all 12 sites and one of 9, with K = 8: 363 releases, none
with a split group, and no exposure spent.

## Left open

Each dataset's groups are formed independently, and the exposure bound is per dataset. If sites serve the
*same* records and trainer under two dataset names, sums over the two sets of groups can be subtracted: the
groups {0, 1, 2, 3} and {0, 1, 2, 3, 4} of that run would isolate site 4. Nothing detects this.
