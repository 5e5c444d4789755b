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

## Datasets share their groups

Each dataset first had its own groups. With the *same* records under two names, the groups {0, 1, 2, 3} and {0, 1, 2, 3, 4} of
that run isolate site 4, so groups are now common (`journal/decisions/exposure-review.md`). Small rosters pay for that. Of 200 random rosters of 8
sites, with one dataset of all and two of 6 to 8, 62 are refused at K = 6. An exhaustive search over all disjoint groups that
meet the size limits found a solution for none of the 62, so the heuristic loses nothing.

| Way out | Why not |
|---|---|
| Own groups for datasets with separate budgets | The site that is isolated may hold only one of them, and cannot check that the others' records differ |
| Standby sites join as split members | The bound holds, but at their low weight the dataset would silently describe one group |

So the roster is still refused. The error names the standby sites, the reason, and a K that works.

## Format version 2

A roster with regions or datasets had format version 1, and `cf0e848` reported an unknown field. Raising the number was not
enough, because that release rejects unknown fields before it checks the version. So the file's `roster` is now a placeholder
with only the old fields, and the roster follows under `content`. `cf0e848` then says "format_version is 2; this release reads
only 1". Other rosters keep format 1 and their digests, and this release reads the version before anything else.
