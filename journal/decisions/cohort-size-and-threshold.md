# K and the share threshold

## Problem

Two promises pull in opposite directions. P4 says that any K responding sites finish a rung, so the
share threshold t is at most K. P1 says that no two releases of one evaluation exist, and the sites
should enforce that even when the coordinator lies.

## Options

| Option | Result |
|---|---|
| t = 2n/3 whatever K is | Breaks P4 for K = 60: 60 sites can submit, but cannot unmask. |
| t below K, for more dropouts while unmasking | Fewer than K sites can unmask, and two disjoint sets of t sites can confirm different survivor sets. It adds nothing to P4, which assumes K sites. |
| K per study or per site | The lowest K in a batched round sets everyone's threshold. |
| t = K, one constant of the signed roster (chosen) | P4 holds for every K. |

An honest site confirms one survivor set per round, and reveals only with K confirmations. Two sets
of K confirmers share at least 2K - n sites, so one of those is honest exactly when 2K > n + c. A
prototype's exhaustive model (n <= 7, c <= 2, two plans, ideal cryptography) was safe against a lying
coordinator exactly under that condition. The defaults K = ceil(2n/3) and c = floor(n/10) give
320 > 264 at 240 sites, where the lowest safe K is 133. A lower K is safe only against a coordinator
that is curious or crashes, so each site's policy must consent to it. K >= c + 2 keeps two honest
sites in every total.

## K and noise

Colluders can subtract their own noise. If each member's noise assumed only K - c honest members, a
cohort of 216 would carry sqrt(216 / 136) = 1.26 times a trusted party's noise at K = 160, and
sqrt(216 / 36) = 2.45 times at K = 60. Instead the plan states a survivor floor, and sites refuse to
confirm fewer survivors. The ratio becomes sqrt(size / (floor - c)):

| Cohort | Floor | Ratio at c = 24 |
|---|---|---|
| 216 | 206 | 1.09 |
| 177 | 177 | 1.08 |
| 177 | 161 | 1.14 |
| 177 | 149 | 1.19 |

Groups of 4 (see journal/decisions/campaign-leakage.md) make this harder twice over: cohorts are smaller, and each
dropout costs four sites, so the floor must be further below the cohort.
