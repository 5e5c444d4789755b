# The unit of privacy

## Problem

"No one sees a site's score" suggests protecting a whole site with differential privacy. A campaign
makes 296,000 releases from one budget.

## Options

Noise on a mean in [0, 1] at epsilon 3 and delta 1e-6, spread evenly (prototype figures). Good and
mediocre configurations differ by 0.01 or less.

| Unit | Sensitivity of a total | Noise on a mean |
|---|---|---|
| A site | 1 | 5.2 |
| One of 500 validation records | 1/500 | 0.010 |
| One of 2,000 validation records | 1/2,000 | 0.003 |
| A training record | Unbounded without private training | Not available |

We chose the validation record. Site-level privacy remains available as `validation_records = 1`, and
suits a few dozen evaluations. The consequence is that differential privacy says nothing useful about
a site's mean score, which needs its own defence: see journal/decisions/campaign-leakage.md.

## Accounting

- zCDP, because costs add and a site can stop adaptively. At delta 1e-6 the conversion of Canonne,
  Kamath and Steinke gives rho 0.024356, 0.185070 and 1.052358 for epsilon 1, 3 and 8. The textbook
  bound, rho + 2 sqrt(rho ln(1/delta)), gives 0.147 at epsilon 3, which would be 12% more noise.
- `dp-accounting`'s Renyi accountant converts those budgets back to epsilon within 1e-5, from epsilon
  0.1 to 100. Its privacy-loss-distribution accountant gives between 2.7 and 3 for a spent budget of
  epsilon 3, but assumes a composition that is fixed in advance, which a ledger cannot.
- A sum of discrete Gaussians is not one. The correction is below 1e-63 per release with sigma >= 4,
  so a relative margin of 1e-12 covers it. A test convolves the mass functions at sigma 4 and finds
  the Renyi divergence within 0.1% below the charge.
- The ledger counts integer units of 2^-80, so its sum does not depend on the order of the charges.
  With floats, a restored ledger could disagree with the original about the last evaluation.
- Sigma is common to a cohort. Scaling it to each site's own record count looks cheaper, but a small
  site's guarantee rests on the other sites' noise, which would then be too little.
