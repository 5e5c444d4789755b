# The hospitals against 0.4.0, and their limits

This continues [hospital-confirmations.md](hospital-confirmations.md). All figures are in virtual time with 2 ticks per epoch, from `experiments/hospital_results.py`.
`hospital_week` is the campaign of `hospitals_240.toml`. The limit is that of whole groups with dropouts.

## Before this pass

Seeds from 5101 on, which were new. `base` is `24c7cdb`, and `m0` is `d9386c1e`.

| Scenario | Source | Hours by seed | Limit | Median study | To target; studies | Regret | Covered | Interval: mean, median | Confirmed | Slowest tenth: releases, results | Exposure, % | Abandoned; violations; stalls |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| forty_studies | m0 | **67.3** (67) | 49.3 | 30.1 | 4.3; 32 of 40 | 0.084 | 1.00 | 0.019, 0.015 | 1.00 | 0.16, 0.93 | 0.01 | 0; 0; 0 |
| hospital_week | base | **173.2** (168, 177, 170, 178) |  | 63.8 | 8.8; 22 of 32 | 0.093 | 1.00 | 0.101, 0.078 | 1.00 | 0.31, 0.86 | 5.16 | 0 |
| hospital_week | m0 | **63.2** (63, 65, 63, 63, 63) | 43.6 | 29.9 | 6.0; 28 of 40 | 0.094 | 1.00 | 0.041, 0.037 | 1.00 | 0.33, 0.84 | 0.00 | 1; 0; 0 |
| hospitals_12 | base | **43.6** (38, 42, 41, 46, 47, 47, 42, 41, 44, 42, 38, 46, 45, 52) |  | 30.4 | 16.2; 21 of 42 | 0.119 | 0.95 | 0.076, 0.057 | 1.00 | 0.33, 0.96 | 2.42 | 0 |
| hospitals_12 | m0 | **40.2** (32, 43, 34, 39, 35, 38, 42, 45, 42, 39, 49, 45, 46, 34) | 29.3 | 28.1 | 21.4; 18 of 42 | 0.122 | 0.95 | 0.067, 0.061 | 1.00 | 0.29, 0.98 | 1.29 | 0; 0; 0 |
| hospitals_24 | base | **54.4** (59, 52, 48, 56, 54, 56, 49, 51, 54, 64) |  | 35.9 | 4.9; 25 of 40 | 0.105 | 0.95 | 0.086, 0.052 | 1.00 | 0.12, 0.94 | 0.96 | 0 |
| hospitals_24 | m0 | **52.8** (50, 48, 73, 51, 39, 53, 61, 39, 47, 66) | 28.0 | 34.2 | 6.5; 25 of 40 | 0.109 | 0.95 | 0.074, 0.050 | 0.97 | 0.12, 0.94 | 0.49 | 0; 0; 0 |
| hospitals_71 | base | **101.8** (93, 109, 108, 98) |  | 44.9 | 6.3; 20 of 24 | 0.090 | 1.00 | 0.049, 0.043 | 1.00 | 0.30, 0.93 | 3.61 | 0 |
| hospitals_71 | m0 | **61.9** (64, 59, 60, 61, 57, 50, 83) | 32.3 | 30.4 | 11.8; 30 of 42 | 0.099 | 1.00 | 0.051, 0.032 | 1.00 | 0.30, 0.90 | 0.00 | 0; 0; 0 |
